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
	// With less than busyPercent in use, a lack of processors does not explain a long wait.
	// From fullPercent, a far shorter wait already shows that no room is left.
	busyPercent, fullPercent, growingWait = 70, 90, 4 * time.Millisecond
	// manyRefusals is for all edges together, in a second.
	manyRefusals = 10
)

// Describe fills in the health's load, and says what is slow. A process may have several reports.
func Describe(health *apiv1.Health, reports []*apiv1.Load) {
	reports = slices.DeleteFunc(slices.Clone(reports), func(l *apiv1.Load) bool { return l == nil })
	slices.SortStableFunc(reports, func(a, b *apiv1.Load) int { return cmp.Compare(a.Name, b.Name) })
	health.Loads = slices.CompactFunc(reports, func(a, b *apiv1.Load) bool { return a.Name == b.Name })
	if len(health.Loads) == 0 {
		return
	}
	busiest, _ := worstOf(health.Loads, (*apiv1.Load).GetBusyPercent)
	latest, _ := worstOf(health.Loads, (*apiv1.Load).GetWaitMicros)
	health.Load = fmt.Sprintf("%s has the least room, with %s", busiest.Name, use(busiest))
	if latest.WaitMicros > 0 {
		health.Load += fmt.Sprintf("; a typical call waits up to %s for its turn", spell(latest.WaitMicros))
	}
	disks := slowDisks(health.Loads)
	health.Slow = slices.Concat(disks, refusals(health.Loads), longWaits(health.Loads, len(disks) > 0),
		slowUpstreams(health.Loads))
}

func use(l *apiv1.Load) string { return fmt.Sprintf("%d%% of %s in use", l.BusyPercent, l.Busiest) }

func spell(micros uint32) string {
	if millis := float64(micros) / 1000; millis >= 10 {
		return fmt.Sprintf("%.0f ms", millis)
	}
	return fmt.Sprintf("%.1f ms", float64(micros)/1000)
}

func slowDisks(loads []*apiv1.Load) (lines []string) {
	for _, l := range loads {
		if timing.FromMicros(l.SyncMicros) >= slowSync {
			lines = append(lines, fmt.Sprintf("the disk of %s takes %s for a sync; check it, and what else uses it",
				l.Name, spell(l.SyncMicros)))
		}
	}
	return lines
}

// longWaits blames no wait on processors while a disk is slow, since work queues behind that on any node.
func longWaits(loads []*apiv1.Load, hasSlowDisk bool) (lines []string) {
	var full, others []*apiv1.Load
	for _, l := range loads {
		switch wait := timing.FromMicros(l.WaitMicros); {
		case !hasSlowDisk && (wait >= longWait && l.BusyPercent >= busyPercent ||
			wait >= growingWait && l.BusyPercent >= fullPercent):
			full = append(full, l)
		case wait >= longWait:
			others = append(others, l)
		}
	}
	if worst, who := worstOf(full, (*apiv1.Load).GetWaitMicros); worst != nil {
		lines = append(lines, fmt.Sprintf("the cluster is near its capacity at %s: calls wait %s for their turn, "+
			"with %s; add cores or machines, or send less", who, spell(worst.WaitMicros), use(worst)))
	}
	if worst, who := worstOf(others, (*apiv1.Load).GetWaitMicros); worst != nil {
		lines = append(lines, fmt.Sprintf("calls wait %s for their turn at %s, with %s; "+
			"look for a slow disk, link or service", spell(worst.WaitMicros), who, use(worst)))
	}
	return lines
}

// worstOf returns nil if there are no loads. The words name the worst, and count the others.
func worstOf(loads []*apiv1.Load, by func(*apiv1.Load) uint32) (worst *apiv1.Load, words string) {
	if len(loads) == 0 {
		return nil, ""
	}
	worst = slices.MaxFunc(loads, func(a, b *apiv1.Load) int { return cmp.Compare(by(a), by(b)) })
	if len(loads) > 1 {
		return worst, fmt.Sprintf("%s and %d more", worst.Name, len(loads)-1)
	}
	return worst, worst.Name
}

func refusals(loads []*apiv1.Load) []string {
	var all uint64
	for _, l := range loads {
		all += uint64(l.RefusedPerSecond)
	}
	if all < manyRefusals {
		return nil
	}
	return []string{fmt.Sprintf("the edges refuse %d calls a second, since the cluster cannot answer more in time; "+
		"add cores or machines, or send less", all)}
}

// slowUpstreams does not go by a process that is late itself, since that also reads its upstreams' answers late.
func slowUpstreams(loads []*apiv1.Load) (lines []string) {
	slowest, seenBy := map[string]uint32{}, map[string]string{}
	for _, l := range loads {
		if timing.FromMicros(l.WaitMicros) >= longWait {
			continue
		}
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
