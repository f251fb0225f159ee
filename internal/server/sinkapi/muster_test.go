package sinkapi

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAMusterWaitsForThoseAnnouncedAndNotForEver(t *testing.T) {
	for name, c := range map[string]struct {
		announced, arriving int
		want                time.Duration
	}{
		"nobody is due":  {0, 0, 0},
		"all arrive":     {3, 3, 3 * time.Microsecond},
		"more arrive":    {2, 5, 2 * time.Microsecond},
		"one never does": {3, 2, musterWait},
	} {
		synctest.Test(t, func(t *testing.T) {
			var m muster
			m.expect(c.announced)
			for i := range c.arriving {
				time.AfterFunc(time.Duration(i+1)*time.Microsecond, func() { m.arrive(1) })
			}
			began := time.Now()
			if waited := m.Wait(); waited != (c.announced > 0) || time.Since(began) != c.want {
				t.Errorf("%s: waited %v for %v", name, waited, time.Since(began))
			}
			if m.Wait() {
				t.Errorf("%s: the next burst waits for the last one's stragglers", name)
			}
		})
	}
}
