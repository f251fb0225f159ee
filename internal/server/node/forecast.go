package node

import (
	"context"
	"sync"
	"time"

	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/replica/disk"
)

// The forecast goes by a whole day once it has one, since load follows the time of day.
const (
	measureDiskEvery = time.Second
	keepSampleEvery  = 10 * time.Minute
	forecastWindow   = 24 * time.Hour
)

// diskForecast says how long the data directory's disk would last, whoever is filling it.
type diskForecast struct {
	mu sync.Mutex
	// kept is oldest first.
	kept   []diskSample
	latest diskSample
}

type diskSample struct {
	at   time.Time
	free int64
}

func (f *diskForecast) run(ctx context.Context, dataDir string) {
	measure := func() {
		if free, err := disk.Dir(dataDir).Free(); err == nil {
			f.add(diskSample{time.Now(), free})
		}
	}
	measure()
	pause.Every(ctx, measureDiskEvery, measure)
}

func (f *diskForecast) add(s diskSample) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.latest = s
	if len(f.kept) == 0 || s.at.Sub(f.kept[len(f.kept)-1].at) >= keepSampleEvery {
		f.kept = append(f.kept, s)
	}
	for len(f.kept) > 1 && s.at.Sub(f.kept[1].at) >= forecastWindow {
		f.kept = f.kept[1:]
	}
}

// daysLeft is until only the reserve is free, when the node refuses new work. It is nil if the disk is not filling.
func (f *diskForecast) daysLeft(reserve int64) *float64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	// The rate counts from the emptiest moment, so that space which was freed once does not hide it.
	from := f.latest
	for _, s := range f.kept {
		if s.free > from.free {
			from = s
		}
	}
	if from.free == f.latest.free {
		return nil
	}
	days := f.latest.at.Sub(from.at).Hours() / 24
	return new(float64(max(f.latest.free-reserve, 0)) / float64(from.free-f.latest.free) * days)
}
