package record

import (
	"slices"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/timing"
)

// RevokeTiming is what the product says of one revoke's steps. No promise is judged by it.
type RevokeTiming struct {
	Steps [timing.RevokeSteps]time.Duration `json:"steps"`
	// Fenced and Finished are when half, 90% and all of the partitions had applied the fence, and made their leaves.
	// Each partition counts from the fence's arrival there.
	Fenced   [3]time.Duration `json:"fenced"`
	Finished [3]time.Duration `json:"finished"`
	// Node led the partition whose leaf came last. It is empty, like those two, if no partition has said.
	Node string `json:"node"`
}

// TimingOf returns nil if the product has not timed the revoke.
func TimingOf(told *apiv1.RevokeTiming) *RevokeTiming {
	if len(told.GetSteps()) == 0 {
		return nil
	}
	t := new(RevokeTiming)
	for _, s := range told.Steps {
		if step, known := timing.RevokeStepNamed(s.Step); known {
			t.Steps[step] = timing.FromMicros(s.Micros)
		}
	}
	var fenced, finished []time.Duration
	for _, p := range told.Partitions {
		fence := timing.FromMicros(p.FenceMicros)
		fenced, t.Node = append(fenced, fence), p.Node
		finished = append(finished, fence+timing.FromMicros(p.PermitsMicros)+timing.FromMicros(p.LeafMicros))
	}
	t.Fenced, t.Finished = HalfMostAll(fenced), HalfMostAll(finished)
	return t
}

// HalfMostAll returns the least times that half, 90% and all are within. It sorts them.
func HalfMostAll(times []time.Duration) [3]time.Duration {
	slices.Sort(times)
	return [3]time.Duration{Percentile(times, 50), Percentile(times, 90), Percentile(times, 100)}
}

// Percentile returns the least of the sorted times that p percent are within, or 0 if there are none.
func Percentile(sorted []time.Duration, p int) time.Duration {
	if len(sorted) == 0 {
		return 0
	}
	return sorted[(len(sorted)*p+99)/100-1]
}
