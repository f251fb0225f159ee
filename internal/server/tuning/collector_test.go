package tuning

import (
	"testing"
	"time"
)

func TestOnlyABusyNodeGetsMoreHeap(t *testing.T) {
	const mib = 1 << 20
	for _, c := range []struct {
		perSecond, live uint64
		want            int
	}{{mib, 100 * mib, 100}, {100 * mib, 50 * mib, 400}, {4000 * mib, 256 * mib, 200}, {4000 * mib, 8000 * mib, 100}} {
		if got := gcPercentFor(c.perSecond, time.Second, c.live); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}
