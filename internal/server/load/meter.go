// Package load says how busy a node or an edge is, and what makes its calls slow.
//
// Its figures are only shown. None is a problem in the sense of `rootfence status`, so none changes an exit status.
package load

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/base/timing"
)

const (
	// A report covers the last keptSamples stretches.
	sampleEvery, keptSamples = 2 * time.Second, 5
	// A step that was taken fewer than fewTimes has no figure, so one stall of a quiet cluster shows nothing.
	fewTimes = 5
	// A report names the slowest shownUpstreams.
	shownUpstreams = 3
)

// Meter watches this process. It is safe for concurrent use.
type Meter struct {
	// Name is "node NAME". An edge needs none, since the node that hears its report names it.
	Name string
	// Waits is the step in which calls wait for their turn here.
	Waits *timing.Histogram
	// Worked returns for how long each part that can use only one core has worked, by its name. It may be nil.
	Worked func() map[string]time.Duration
	// Refused counts the calls that were refused for load. It may be nil.
	Refused *atomic.Uint64

	latest atomic.Pointer[apiv1.Load]
}

// sample has the totals of one moment.
type sample struct {
	at, cpu      time.Duration
	refused      uint64
	cores        map[string]float64
	worked       map[string]time.Duration
	waits, syncs timing.Counts
	upstreams    map[string]timing.Counts
}

// Run samples until ctx ends.
func (m *Meter) Run(ctx context.Context) {
	kept := []*sample{m.sample()}
	pause.Every(ctx, sampleEvery, func() {
		kept = append(kept[max(len(kept)-keptSamples, 0):], m.sample())
		m.latest.Store(kept[len(kept)-1].since(kept[0], m.Name, runtime.GOMAXPROCS(0)))
	})
}

// Latest is nil in the first seconds. Do not change it.
func (m *Meter) Latest() *apiv1.Load { return m.latest.Load() }

func (m *Meter) sample() *sample {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // It fails only on wrong arguments.
	s := &sample{
		at: timing.Now(), cpu: time.Duration(used.Utime.Nano() + used.Stime.Nano()), cores: readCoreModes(),
		waits: m.Waits.Read(), syncs: timing.Sync.Read(), upstreams: timing.Upstreams(),
	}
	if m.Refused != nil {
		s.refused = m.Refused.Load()
	}
	if m.Worked != nil {
		s.worked = m.Worked()
	}
	return s
}

func (s *sample) since(before *sample, name string, threads int) *apiv1.Load {
	l := &apiv1.Load{Name: name, WaitMicros: typical(s.waits, before.waits), SyncMicros: typical(s.syncs, before.syncs)}
	consider := func(what string, used, available float64) {
		percent := uint32(math.Round(100 * min(max(used, 0)/max(available, 1e-9), 1)))
		if percent > l.BusyPercent || l.Busiest == "" {
			l.BusyPercent, l.Busiest = percent, what
		}
	}
	seconds := (s.at - before.at).Seconds()
	l.RefusedPerSecond = uint32(float64(s.refused-before.refused) / seconds)
	consider(fmt.Sprintf("its %d threads", threads), (s.cpu - before.cpu).Seconds(), seconds*float64(threads))
	var used, all float64
	for mode, total := range s.cores {
		if all += total - before.cores[mode]; mode != "idle" && mode != "disk" {
			used += total - before.cores[mode]
		}
	}
	consider("its machine's cores", used, all)
	for part, worked := range s.worked {
		if earlier, known := before.worked[part]; known {
			consider("the one core that "+part+" can use", (worked - earlier).Seconds(), seconds)
		}
	}
	for service, calls := range s.upstreams {
		if took := typical(calls, before.upstreams[service]); took > 0 {
			l.Upstreams = append(l.Upstreams, &apiv1.UpstreamTime{Service: service, Micros: took})
		}
	}
	slices.SortFunc(l.Upstreams, func(a, b *apiv1.UpstreamTime) int { return cmp.Compare(b.Micros, a.Micros) })
	l.Upstreams = l.Upstreams[:min(len(l.Upstreams), shownUpstreams)]
	return l
}

func typical(now, before timing.Counts) (micros uint32) {
	if counts := now.Since(before); counts.Count() >= fewTimes {
		return timing.Micros(counts.Typical())
	}
	return 0
}
