package load

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/timing"
)

// Each limit is for a step's typical time over ten seconds. journal/showing-the-time.md has the figures behind them.
const (
	longWait, slowSync, slowUpstream = 25 * time.Millisecond, 25 * time.Millisecond, 250 * time.Millisecond
	// With less than fullPercent in use, a lack of processors does not explain a long wait.
	fullPercent = 70
)

// Describe fills in the health's load, and says what is slow. A process may have several reports.
func Describe(health *apiv1.Health, reports []*apiv1.Load) {
	reports = slices.DeleteFunc(slices.Clone(reports), func(l *apiv1.Load) bool { return l == nil })
	slices.SortStableFunc(reports, func(a, b *apiv1.Load) int { return cmp.Compare(a.Name, b.Name) })
	health.Loads = slices.CompactFunc(reports, func(a, b *apiv1.Load) bool { return a.Name == b.Name })
	if len(health.Loads) == 0 {
		return
	}
	busiest := slices.MaxFunc(health.Loads, func(a, b *apiv1.Load) int {
		return cmp.Compare(a.BusyPercent, b.BusyPercent)
	})
	latest := slices.MaxFunc(health.Loads, func(a, b *apiv1.Load) int {
		return cmp.Compare(a.WaitMicros, b.WaitMicros)
	})
	health.Load = fmt.Sprintf("the busiest process is %s, with %s", busiest.Name, use(busiest))
	if latest.WaitMicros > 0 {
		health.Load += fmt.Sprintf("; a typical call waits up to %s for its turn", spell(latest.WaitMicros))
	}
	health.Slow = slices.Concat(slowProcesses(health.Loads), slowUpstreams(health.Loads))
}

func use(l *apiv1.Load) string { return fmt.Sprintf("%d%% of %s in use", l.BusyPercent, l.Busiest) }

func spell(micros uint32) string {
	if millis := float64(micros) / 1000; millis >= 10 {
		return fmt.Sprintf("%.0f ms", millis)
	}
	return fmt.Sprintf("%.1f ms", float64(micros)/1000)
}

// slowProcesses blames no wait on processors while a disk is slow, since work queues behind that on any node.
func slowProcesses(loads []*apiv1.Load) (lines []string) {
	for _, l := range loads {
		if timing.FromMicros(l.SyncMicros) >= slowSync {
			lines = append(lines, fmt.Sprintf("the disk of %s takes %s for a sync; check it, and what else uses it",
				l.Name, spell(l.SyncMicros)))
		}
	}
	hasSlowDisk := len(lines) > 0
	for _, l := range loads {
		switch wait := spell(l.WaitMicros); {
		case timing.FromMicros(l.WaitMicros) < longWait:
		case l.BusyPercent >= fullPercent && !hasSlowDisk:
			lines = append(lines, fmt.Sprintf("%s is at its capacity: calls wait %s for their turn, with %s; "+
				"add cores or machines, or send less", l.Name, wait, use(l)))
		default:
			lines = append(lines, fmt.Sprintf("calls wait %s for their turn at %s, with %s; "+
				"look for a slow disk, link or service", wait, l.Name, use(l)))
		}
	}
	return lines
}

func slowUpstreams(loads []*apiv1.Load) (lines []string) {
	slowest, seenBy := map[string]uint32{}, map[string]string{}
	for _, l := range loads {
		for _, u := range l.Upstreams {
			if timing.FromMicros(u.Micros) >= slowUpstream && u.Micros > slowest[u.Service] {
				slowest[u.Service], seenBy[u.Service] = u.Micros, l.Name
			}
		}
	}
	for _, service := range slices.Sorted(maps.Keys(slowest)) {
		lines = append(lines, fmt.Sprintf("the upstream of %s takes %s for a call from %s, and a revoke waits for "+
			"the calls under way", service, spell(slowest[service]), seenBy[service]))
	}
	return lines
}
