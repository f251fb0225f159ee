package sink

import (
	"slices"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

const (
	// One job makes up to leavesPerJob, and stops at maxLeafBytes, so that a renewal never waits long behind them.
	leavesPerJob  = 128
	maxLeafBytes  = 256 << 10
	reportTimeout = 500 * time.Millisecond
)

// makeLeaves gives done the leaves of the first of the roots, which must be fenced.
func (r *role) makeLeaves(roots []ident.Root, priority replica.Priority, done func([]*pb.PartitionLeaf)) {
	roots = roots[:min(len(roots), leavesPerJob)]
	sources, mayConfirm := make([]leafSource, len(roots)), make([]bool, len(roots))
	for i, root := range roots {
		sources[i] = r.leafSource(root)
		moved, ready := r.archivist.movedSum(root)
		sources[i].moved, sources[i].interim = moved, !ready
		mayConfirm[i] = len(sources[i].open) > 0 && r.mayConfirm(root)
		r.leavesUnderWay[root]++
	}
	var leaves []*pb.PartitionLeaf
	r.leader.Offload(priority, func() {
		unsigned := make([]unsignedLeaf, 0, len(sources))
		for size := 0; len(unsigned) < len(sources) && size < maxLeafBytes; {
			leaf := r.leaf(&sources[len(unsigned)])
			leaf.MayConfirm = mayConfirm[len(unsigned)]
			unsigned, size = append(unsigned, leaf), size+len(leaf.body)
		}
		leaves = r.sign(unsigned)
	}, func() {
		for _, root := range roots {
			decrement(r.leavesUnderWay, root)
		}
		done(leaves)
	})
}

// reportDrained tells the roots' shards that their leaves have closed. If that is lost, a shard asks again.
func (r *role) reportDrained() {
	for len(r.drained) > 0 {
		shard := r.leader.Map().Shard(r.drained[0].Slot())
		var roots []ident.Root
		r.drained = slices.DeleteFunc(r.drained, func(root ident.Root) bool {
			taken := shard.Owns(root.Slot()) && len(roots) < leavesPerJob
			if taken {
				roots = append(roots, root)
			}
			return taken
		})
		r.timeLeaves(roots, true)
		r.makeLeaves(roots, replica.Urgent, func(leaves []*pb.PartitionLeaf) {
			r.drained = append(r.drained, roots[len(leaves):]...)
			for i, leaf := range leaves {
				leaf.Confirms = r.confirmLate(roots[i])
			}
			r.report(leaves)
		})
	}
}

// report sends leaves, whose roots share a shard, that no call is waiting for.
func (r *role) report(leaves []*pb.PartitionLeaf) {
	shard := r.leader.Map().Shard(ident.Root(leaves[0].Root).Slot())
	options := replica.CallOptions{Timeout: reportTimeout, Urgent: true}
	delivered := &pb.Delivered{Leaves: leaves, Timings: r.takeTimings(leaves)}
	replica.Call(r.leader, shard.ID, delivered, options, func(*pb.Empty, error) {})
}
