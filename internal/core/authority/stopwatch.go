package authority

import (
	"slices"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/timing"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// No further revoke in bulk is timed while maxTimedRevokes are pending, so a mass revoke pays little for it.
const maxTimedRevokes = 1024

// stopwatch has the times of a revoke that an operator has asked this leader for. They are only shown, and are
// neither stored nor signed.
type stopwatch struct {
	// lastLeaf is when the last closed leaf came, and gathered when the evidence was complete.
	asked, cut, lastLeaf, gathered, final replica.Instant
	// partitions are in the order in which their closed leaves came.
	partitions []partitionTimes
}

type partitionTimes struct {
	partition uint32
	// LeafTiming is nil if the partition has not said.
	*pb.LeafTiming
}

func (r *revoker) startStopwatches(cut []ident.Root, asked replica.Instant) {
	now := r.leader.Now()
	for _, root := range cut {
		if v := r.revokes[root]; v != nil && (v.pace == lone || len(r.revokes) <= maxTimedRevokes) {
			v.stopwatch = &stopwatch{asked: asked, cut: now, lastLeaf: now}
		}
	}
}

// timeLeaves takes what a partition has sent.
func (r *revoker) timeLeaves(delivered *pb.Delivered) {
	now, timings := replica.Never, delivered.GetTimings()
	for i, leaf := range delivered.GetLeaves() {
		times := partitionTimes{partition: leaf.Partition}
		if len(timings) > 0 && int(timings[0].Place) == i {
			times.LeafTiming, timings = timings[0], timings[1:]
		}
		v := r.revokes[viewRoot(leaf.Root)]
		if v == nil || v.stopwatch == nil || len(leaf.Open) > 0 || !slices.Contains(v.partitions, leaf.Partition) {
			continue
		}
		w := v.stopwatch
		if slices.ContainsFunc(w.partitions, func(p partitionTimes) bool { return p.partition == leaf.Partition }) {
			continue
		}
		if now == replica.Never {
			now = r.leader.Now()
		}
		w.partitions, w.lastLeaf = append(w.partitions, times), now
	}
}

func (r *revoker) timeEvidence(v *revoke) {
	if v.stopwatch != nil {
		v.stopwatch.gathered = r.leader.Now()
	}
}

func (r *revoker) endStopwatch(v *revoke) {
	w := v.stopwatch
	if w == nil {
		return
	}
	w.final = r.leader.Now()
	w.gathered = max(w.gathered, w.lastLeaf)
	for step, took := range w.steps() {
		timing.OfRevokes[step].Observe(took, 1)
	}
	timing.Revoke.Observe(w.final-w.asked, 1)
	r.finished.Put(v.root, w)
}

func (w *stopwatch) last() (last partitionTimes) {
	if n := len(w.partitions); n > 0 {
		last = w.partitions[n-1]
	}
	return last
}

// steps has all that precede the signing.
func (w *stopwatch) steps() (steps [timing.Signing]time.Duration) {
	last := w.last()
	steps[timing.Cut] = w.cut - w.asked
	steps[timing.Fence] = timing.FromMicros(last.GetFenceMicros())
	steps[timing.Permits] = timing.FromMicros(last.GetPermitsMicros())
	steps[timing.Leaf] = timing.FromMicros(last.GetLeafMicros())
	steps[timing.Delivery] = max(w.lastLeaf-w.cut-steps[timing.Fence]-steps[timing.Permits]-steps[timing.Leaf], 0)
	steps[timing.Releases], steps[timing.Evidence] = w.gathered-w.lastLeaf, w.final-w.gathered
	return steps
}

// timingOf is empty unless this leader has timed the revoke, and it has been final only briefly.
func (r *revoker) timingOf(root ident.Root) *apiv1.RevokeTiming {
	w, out := r.finished.Get(root), &apiv1.RevokeTiming{}
	if w == nil {
		return out
	}
	for i, took := range w.steps() {
		step := &apiv1.RevokeStep{Step: timing.RevokeStep(i).String(), Micros: timing.Micros(took), Group: r.group.Name}
		if len(w.partitions) > 0 && i >= int(timing.Delivery) && i <= int(timing.Leaf) {
			step.Group = r.groupOf(w.last().partition).Name
		}
		out.Steps = append(out.Steps, step)
	}
	for _, p := range w.partitions {
		if p.LeafTiming != nil {
			out.Partitions = append(out.Partitions, &apiv1.PartitionTiming{
				Group: r.groupOf(p.partition).Name, Node: r.leader.Map().NodeName(topology.NodeID(p.Node)),
				FenceMicros: p.FenceMicros, PermitsMicros: p.PermitsMicros, LeafMicros: p.LeafMicros,
			})
		}
	}
	return out
}
