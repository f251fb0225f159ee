package measure

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/rootfence/rootfence/internal/base/timing"
	"github.com/rootfence/rootfence/internal/dev/drill/record"
)

// TimedRevoke is a revoke of a storm that the product has timed.
type TimedRevoke struct {
	record.RevokeTiming
	// Late runs from its due time until it was sent, and All until the certificate was in hand.
	Late time.Duration `json:"late"`
	All  time.Duration `json:"all"`
}

func (s *Samples) addTimed(v *record.Revoke) {
	if v.Timing != nil {
		s.Timed = append(s.Timed, TimedRevoke{*v.Timing, since(v.Due, v.Sent), since(v.Due, v.Certified)})
	}
}

func (v *TimedRevoke) all() time.Duration { return v.All }

// travel is the part of the operator's wait that no server has counted.
func (v *TimedRevoke) travel() time.Duration {
	rest := v.All - v.Late
	for _, took := range v.Steps {
		rest -= took
	}
	return max(rest, 0)
}

// RevokeSteps says where the time of the timed revokes went, in milliseconds.
type RevokeSteps struct {
	Revokes  int          `json:"revokes"`
	Steps    []RevokeStep `json:"steps"`
	Finishes []Finishing  `json:"finishes"`
	// Tail counts the slowest 1% by the node that led their last partition.
	Tail map[string]int `json:"slowest_percent_by_node"`
}

// RevokeStep is one step's spread, and its mean in the slowest 1% of the revokes.
type RevokeStep struct {
	Name string `json:"name"`
	P50  Value  `json:"p50_ms"`
	P90  Value  `json:"p90_ms"`
	P99  Value  `json:"p99_ms"`
	Last Value  `json:"last_ms"`
	Tail Value  `json:"mean_in_slowest_percent_ms"`
}

// Finishing is when half, 90% and all of some partitions or nodes had finished.
type Finishing struct {
	Name string `json:"name"`
	Half Value  `json:"half_ms"`
	Most Value  `json:"p90_ms"`
	Last Value  `json:"last_ms"`
}

// RevokeSteps returns nil if no revoke was timed, as in a cluster of an older release.
func (s *Samples) RevokeSteps() *RevokeSteps {
	if len(s.Timed) == 0 {
		return nil
	}
	all := slices.SortedFunc(slices.Values(s.Timed), func(a, b TimedRevoke) int { return cmp.Compare(a.All, b.All) })
	slowest := all[len(all)-(len(all)+99)/100:]
	table := &RevokeSteps{Revokes: len(all), Tail: map[string]int{}}
	add := func(name string, of func(*TimedRevoke) time.Duration) {
		times, tail := sortedTimes(all, of), time.Duration(0)
		for i := range slowest {
			tail += of(&slowest[i]) / time.Duration(len(slowest))
		}
		at := func(p int) Value { return millis(record.Percentile(times, p)) }
		table.Steps = append(table.Steps, RevokeStep{name, at(50), at(90), at(99), at(100), millis(tail)})
	}
	add("the operator is late", func(v *TimedRevoke) time.Duration { return v.Late })
	add("to the shard and back", (*TimedRevoke).travel)
	for step := range timing.RevokeSteps {
		add(step.Words(), func(v *TimedRevoke) time.Duration { return v.Steps[step] })
	}
	add("all", (*TimedRevoke).all)
	for _, v := range slowest {
		table.Tail[cmp.Or(v.Node, "none")]++
	}
	table.addFinishes(slices.DeleteFunc(all, func(v TimedRevoke) bool { return v.Node == "" }))
	return table
}

func sortedTimes(revokes []TimedRevoke, of func(*TimedRevoke) time.Duration) []time.Duration {
	times := make([]time.Duration, len(revokes))
	for i := range revokes {
		times[i] = of(&revokes[i])
	}
	slices.Sort(times)
	return times
}

func (t *RevokeSteps) addFinishes(revokes []TimedRevoke) {
	if len(revokes) == 0 {
		return
	}
	add := func(name string, times [3]time.Duration) {
		t.Finishes = append(t.Finishes, Finishing{name, millis(times[0]), millis(times[1]), millis(times[2])})
	}
	partitions := func(p int, of func(*TimedRevoke) [3]time.Duration) (times [3]time.Duration) {
		for i := range times {
			each := sortedTimes(revokes, func(v *TimedRevoke) time.Duration { return of(v)[i] })
			times[i] = record.Percentile(each, p)
		}
		return times
	}
	byNode := map[string][]TimedRevoke{}
	for _, v := range revokes {
		byNode[v.Node] = append(byNode[v.Node], v)
	}
	nodes := func(p int) [3]time.Duration {
		var times []time.Duration
		for own := range maps.Values(byNode) {
			times = append(times, record.Percentile(sortedTimes(own, (*TimedRevoke).all), p))
		}
		return record.HalfMostAll(times)
	}
	finished := func(v *TimedRevoke) [3]time.Duration { return v.Finished }
	add("partitions, typically: fenced", partitions(50, func(v *TimedRevoke) [3]time.Duration { return v.Fenced }))
	add("partitions, typically: leaves", partitions(50, finished))
	add("partitions, at p99: leaves", partitions(99, finished))
	add("nodes, by their median", nodes(50))
	add("nodes, by their p99", nodes(99))
}
