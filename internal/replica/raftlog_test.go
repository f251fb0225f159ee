package replica

import (
	"math/rand/v2"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rootfence/rootfence/internal/wire/topology"
)

// Each poll and tick after a start asks for the changes, so finding them must not grow with what is left to replay.
func TestChangesOfMembersAreFoundWithoutReadingTheEntries(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	within := func(low, high uint64) uint64 { return low + random.Uint64N(high-low+1) }
	r := &replica{log: newRaftLog(firstCheckpoint([]topology.NodeID{1}), nil, nil)}
	for term := uint64(2); term < 2000; term++ {
		// The entries may replace a tail, and may begin or even end in what is compacted.
		var entries []*raftpb.Entry
		first := within(max(r.log.base(), 3)-2, r.log.last().index+1)
		for i := range random.Uint64N(12) {
			kind := []raftpb.EntryType{raftpb.EntryNormal, raftpb.EntryConfChange}[random.IntN(2)]
			entries = append(entries, &raftpb.Entry{Term: new(term), Index: new(first + i), Type: kind.Enum()})
		}
		must(r.log.Append(entries))
		last := r.log.last().index
		if r.applied.index = within(r.log.base(), last); r.applied.index > r.log.base() && random.IntN(4) == 0 {
			must(r.log.Compact(r.applied.index))
		}

		through := within(r.applied.index, last)
		var want, got []uint64
		for _, e := range r.log.between(r.applied.index, through) {
			if e.GetType() == raftpb.EntryConfChange {
				want = append(want, e.GetIndex())
			}
		}
		storage := r.log.MemoryStorage
		r.log.MemoryStorage = nil
		r.eachChange(through, func(index uint64, _ raftpb.ConfChangeType, _ topology.NodeID) {
			got = append(got, index)
		})
		r.log.MemoryStorage = storage
		if !slices.Equal(got, want) {
			t.Fatalf("in term %d the changes are at %v, and were found at %v", term, want, got)
		}
	}
}
