package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

// A replica that could not read a segment gets its entries again, and may start once more before it has them all.
func TestEntriesThatAreWrittenAgainCutOffNothing(t *testing.T) {
	after := func(term, through uint64) record {
		rec := record{term: term, previous: position{1, 1}}
		for index := uint64(2); index <= through; index++ {
			rec.entries = append(rec.entries, &raftpb.Entry{Term: new(term), Index: new(index)})
		}
		return rec
	}
	for term, want := range map[uint64]position{2: {2, 9}, 3: {3, 4}} {
		entries := replayRecords(position{1, 1}, []record{after(2, 9), after(term, 4)}).entries
		if last := positionOf(entries[len(entries)-1]); last != want {
			t.Errorf("after a record of term %d the log ends at %v, not at %v", term, last, want)
		}
	}
}
