package load

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/timing"
)

const milli = time.Millisecond

// times returns the counts of n things of each length.
func times(n int, lengths ...time.Duration) timing.Counts {
	var h timing.Histogram
	for _, took := range lengths {
		h.Observe(took, n)
	}
	return h.Read()
}

func TestOnlyWhatStaysSlowIsNamed(t *testing.T) {
	const ten = 10 * time.Second
	const full = "the cluster is near its capacity at node a: calls wait 80 ms for their turn, with "
	quick, stalled := times(1000, milli), times(1000, milli).Plus(times(300, 3*time.Second))
	for name, test := range map[string]struct {
		sample
		want []string
	}{
		"quiet":             {sample{}, nil},
		"quiet, one stall":  {sample{syncs: times(2, time.Second), waits: times(4, time.Second)}, nil},
		"merely busy":       {sample{cpu: 3 * ten, waits: times(1000, 8*milli), syncs: quick, refused: 20}, nil},
		"full, and quick":   {sample{cpu: 4 * ten, waits: quick, syncs: quick}, nil},
		"full, and slowing": {sample{cpu: 4 * ten, waits: times(1000, 5*milli)}, []string{"the cluster is near its"}},
		"refusing":          {sample{refused: 5000}, []string{"the edges refuse 500 calls a second"}},
		"busy, with stalls": {sample{cpu: 4 * ten, waits: stalled, syncs: stalled}, nil},
		"no threads left": {
			sample{cpu: 38 * time.Second, waits: times(1000, 80*milli)},
			[]string{full + "95% of its 4 threads"},
		},
		"no cores left": {
			sample{cores: map[string]float64{"kernel": 6, "withheld": 3, "disk": 1}, waits: times(9, 80*milli)},
			[]string{full + "90% of its machine's cores"},
		},
		"a full group": {
			sample{cpu: ten, worked: map[string]time.Duration{"pay.0": ten}, waits: times(1000, 80*milli)},
			[]string{full + "100% of the one core that pay"},
		},
		"a slow disk": {
			sample{cpu: 4 * ten, syncs: times(99, 101*milli), waits: times(1000, 400*milli)},
			[]string{"the disk of node a takes 101 ms for a sync", "calls wait 400 ms for their turn at node a"},
		},
		"an upstream that is read late": {
			sample{waits: times(9, 80*milli), upstreams: map[string]timing.Counts{"pay": times(5, 301*milli)}},
			[]string{"calls wait 80 ms for their turn at node a"},
		},
		"a slow upstream": {
			sample{upstreams: map[string]timing.Counts{"pay": times(5, 301*milli), "mail": times(5, 90*milli)}},
			[]string{"the upstream of pay takes 301 ms for a call from node a"},
		},
	} {
		test.at = ten
		var health apiv1.Health
		report := test.since(&sample{worked: map[string]time.Duration{"pay.0": 0}}, "node a", 4)
		Describe(&health, []*apiv1.Load{report, nil, report})
		matches := len(health.Slow) == len(test.want) && len(health.Loads) == 1
		for i := 0; matches && i < len(test.want); i++ {
			matches = strings.HasPrefix(health.Slow[i], test.want[i])
		}
		if !matches || !strings.Contains(health.Load, "node a") {
			t.Errorf("%s: got %q and %q, want %q", name, health.Load, health.Slow, test.want)
		}
	}
}

func TestAReportForgetsWhatIsOlderThanTenSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &Meter{Waits: new(timing.Histogram)}
		go m.Run(t.Context())
		synctest.Wait()
		m.Waits.Observe(80*milli, 100)
		time.Sleep(9 * time.Second)
		during := m.Latest().GetWaitMicros()
		time.Sleep(4 * time.Second)
		if after := m.Latest().GetWaitMicros(); during != 80_000 || after != 0 {
			t.Errorf("the wait is %d µs, and then %d", during, after)
		}
	})
}

func TestANodeKeepsOnlyFreshAndBoundedReportsOfEdges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var edges Edges
		edges.Hear("large", &apiv1.Load{Busiest: strings.Repeat("x", maxReportBytes)})
		edges.Hear("older", nil)
		edges.Hear("a", &apiv1.Load{Name: "node sink-0"})
		if got := edges.Latest(); len(got) != 1 || got[0].Name != "edge a" {
			t.Errorf("got %v", got)
		}
		for i := range 2 * maxEdges {
			edges.Hear(fmt.Sprint(i), &apiv1.Load{})
		}
		full := len(edges.Latest())
		time.Sleep(freshFor + time.Second)
		if left := len(edges.Latest()); full != maxEdges || left != 0 {
			t.Errorf("it keeps %d, and later %d", full, left)
		}
	})
}
