package authority

import (
	"time"

	"github.com/rootfence/rootfence/internal/core/rootindex"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// Roots that became final before version 3 are filed a few at a time, from a while after an election.
const (
	filingPause = 10 * time.Millisecond
	filingAfter = 5 * time.Second
)

// keepFiling runs until the index is complete. The disk's reserve does not cover that, so it waits for room.
func (r *leadership) keepFiling() {
	switch {
	case r.history.Complete() || r.neverHadARoot():
	case r.leader.LowOnDisk():
		r.after(filingAfter, r.keepFiling)
	default:
		entry := &pb.ShardEntry{Command: &pb.ShardEntry_FileOlderRoots{FileOlderRoots: &pb.Empty{}}}
		r.submit(entry, rootindex.RootsPerFiling, filingPause, func(result) { r.after(filingPause, r.keepFiling) })
	}
}
