package replica

import (
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// position names an entry. Positions order logs as Raft's elections do.
type position struct{ term, index uint64 }

func (a position) less(b position) bool {
	return a.term < b.term || a.term == b.term && a.index < b.index
}

func later(a, b position) position {
	if a.less(b) {
		return b
	}
	return a
}

func positionOf(e *raftpb.Entry) position { return position{e.GetTerm(), e.GetIndex()} }

// raftLog is a replica's entries in memory, synced or not. The shared log is read only at a start.
type raftLog struct {
	*raft.MemoryStorage
	snapshot func() (*raftpb.Snapshot, error)
	// changes has the entries that change the members or begin a reign. After a start every tick and poll asks for
	// those, and a walk through all that is left to replay can take longer than a tick.
	changes []*raftpb.Entry
}

func newRaftLog(base checkpoint, entries []*raftpb.Entry, snapshot func() (*raftpb.Snapshot, error)) *raftLog {
	l := &raftLog{MemoryStorage: raft.NewMemoryStorage(), snapshot: snapshot}
	if base.index > 0 {
		must(l.ApplySnapshot(base.describe()))
	}
	must(l.Append(entries))
	return l
}

// Append adds entries, in place of any from the first one's index on.
func (l *raftLog) Append(entries []*raftpb.Entry) error {
	base := l.base()
	if len(entries) == 0 || entries[len(entries)-1].GetIndex() <= base {
		return nil
	}
	l.changes = slices.DeleteFunc(l.changes, func(e *raftpb.Entry) bool {
		return e.GetIndex() <= base || e.GetIndex() >= entries[0].GetIndex()
	})
	for _, e := range entries {
		if e.GetType() == raftpb.EntryConfChange || e.GetType() == entryReign {
			l.changes = append(l.changes, e)
		}
	}
	return l.MemoryStorage.Append(entries)
}

// Snapshot implements raft.Storage.
func (l *raftLog) Snapshot() (*raftpb.Snapshot, error) { return l.snapshot() }

// base is the index of the last entry that is no longer in memory.
func (l *raftLog) base() uint64 {
	first, err := l.FirstIndex()
	must(err)
	return first - 1
}

func (l *raftLog) last() position {
	index, err := l.LastIndex()
	must(err)
	return l.at(index)
}

func (l *raftLog) at(index uint64) position {
	term, err := l.Term(index)
	must(err)
	return position{term, index}
}

// has reports whether the log reaches through p, which is taken on trust before the base.
func (l *raftLog) has(p position) bool {
	term, err := l.Term(p.index)
	return p.index < l.base() || err == nil && term == p.term
}

// between returns the entries in (after, through].
func (l *raftLog) between(after, through uint64) []*raftpb.Entry {
	if after >= through {
		return nil
	}
	entries, err := l.Entries(after+1, through+1, math.MaxUint64)
	must(err)
	return entries
}

// weight is about what an entry costs in memory.
func weight(e *raftpb.Entry) int { return len(e.Data) + 128 }

func totalWeight(entries []*raftpb.Entry) (total int) {
	for _, e := range entries {
		total += weight(e)
	}
	return total
}

// must is for errors that only a broken invariant can cause.
func must(err error) {
	if err != nil {
		panic(fmt.Errorf("replica: %w", err))
	}
}
