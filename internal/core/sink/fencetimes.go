package sink

import (
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/timing"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// fenceTimes is when one fence took its steps at this leader. The times are only shown.
type fenceTimes struct{ arrived, applied, drained, leafBegan replica.Instant }

// maxTimedFences in one delivery are timed. A larger one belongs to a mass revoke, which should not pay for that.
const maxTimedFences = 256

// timeFences takes items that have just been applied.
func (r *role) timeFences(items []*pb.FeedItem, arrived replica.Instant) {
	if len(items) > maxTimedFences {
		return
	}
	now := r.leader.Now()
	for _, item := range items {
		if root := item.Fence.GetRoot(); root != nil && r.fenceTimes.Get(viewRoot(root)) == nil {
			// A leaf that was begun earlier may be the one that closes it.
			r.fenceTimes.Put(ident.Root(root), &fenceTimes{arrived, now, now, now})
		}
	}
}

func (r *role) timeLeaves(roots []ident.Root, haveJustDrained bool) {
	now := r.leader.Now()
	for _, root := range roots {
		if t := r.fenceTimes.Get(root); t != nil {
			if t.leafBegan = now; haveJustDrained {
				t.drained = now
			}
		}
	}
}

// takeTimings is for leaves that have just been made. It forgets the fences of those that are closed.
func (r *role) takeTimings(leaves []*pb.PartitionLeaf) (timings []*pb.LeafTiming) {
	now := r.leader.Now()
	for i, leaf := range leaves {
		if t := r.fenceTimes.Get(viewRoot(leaf.Root)); t != nil && len(leaf.Open) == 0 {
			r.fenceTimes.Delete(viewRoot(leaf.Root))
			timings = append(timings, &pb.LeafTiming{
				Place: uint32(i), Node: uint64(r.node), FenceMicros: timing.Micros(t.applied - t.arrived),
				PermitsMicros: timing.Micros(t.drained - t.applied), LeafMicros: timing.Micros(now - t.leafBegan),
			})
		}
	}
	return timings
}
