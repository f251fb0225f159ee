package node

import (
	"math"
	"testing"
	"time"
)

func TestTheForecastGoesByTheLastDay(t *testing.T) {
	const reserve, none = 100, -1
	for name, c := range map[string]struct {
		free func(hour int64) int64
		days float64
	}{
		"steady":           {func(h int64) int64 { return 1060 - 10*h }, 2},
		"idle":             {func(int64) int64 { return 1000 }, none},
		"emptying":         {func(h int64) int64 { return 1000 + h }, none},
		"under reserve":    {func(h int64) int64 { return 100 - h }, 0},
		"a burst long ago": {func(h int64) int64 { return 5000 - 200*min(h, 20) }, none},
		"freed once":       {func(h int64) int64 { return 820 - 10*h + 240*min(h/40, 1) }, 2},
	} {
		var f diskForecast
		for hour := range int64(49) {
			f.add(diskSample{time.Unix(3600*hour, 0), c.free(hour)})
		}
		got := float64(none)
		if days := f.daysLeft(reserve); days != nil {
			got = *days
		}
		if math.Abs(got-c.days) > 1e-9 {
			t.Errorf("%s: got %v days, want %v", name, got, c.days)
		}
	}
}
