package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// Two histories that go on from the same disks mostly have the same terms, so positions cannot tell them apart. From
// the seventh version, a run that comes to lead therefore logs its random id before anything that it decides. The last
// of these *reigns* are in each checkpoint and each answer to a poll. Two replicas that have committed different
// reigns over the same indexes are on either side of a fork.

const (
	// entryReign is the type of the entry that has a leader's run.
	entryReign raftpb.EntryType = 65
	// keptReigns bounds a checkpoint's list. A fork goes unseen if one side has had more reigns since the other's end.
	keptReigns = 128
)

type reign struct {
	position
	run uint64
}

// lineage has the last reigns of a history, oldest first, up to a committed entry.
type lineage struct {
	reigns  []reign
	through position
}

// withReign returns another slice, since checkpoints and reports share the old one.
func withReign(reigns []reign, e *raftpb.Entry) []reign {
	next := reign{positionOf(e), (&codec.Reader{Rest: e.Data}).Uvarint()}
	return append(slices.Clip(reigns[max(0, len(reigns)+1-keptReigns):]), next)
}

// openingEntries returns what a leadership proposes first.
func (r *replica) openingEntries() []*raftpb.Entry {
	if n := len(r.reigns); r.version < topology.SeventhVersion || n > 0 && r.reigns[n-1].run == r.restart.own {
		return nil
	}
	return []*raftpb.Entry{{Type: entryReign.Enum(), Data: codec.AppendNumbers(nil, r.restart.own)}}
}

func (r *replica) lineage() lineage {
	l := lineage{r.reigns, r.log.at(r.commit)}
	for _, e := range r.log.changes {
		if e.GetType() == entryReign && r.applied.index < e.GetIndex() && e.GetIndex() <= r.commit {
			l.reigns = withReign(l.reigns, e)
		}
	}
	return l
}

// forkFrom returns an index at which the two histories differ, or 0 if they may be one.
func (l lineage) forkFrom(other lineage) uint64 {
	return max(l.firstMissingIn(other), other.firstMissingIn(l))
}

func (l lineage) firstMissingIn(other lineage) uint64 {
	for _, own := range l.reigns {
		switch {
		case len(other.reigns) == keptReigns && own.index < other.reigns[0].index:
		case own.index <= other.through.index && !slices.Contains(other.reigns, own):
			return own.index
		// A reign follows an entry of its own term, since Raft begins each term with an empty one.
		case own.index == other.through.index+1 && own.term != other.through.term:
			return other.through.index
		}
	}
	return 0
}

func appendReigns(b []byte, reigns []reign) []byte {
	b = codec.AppendNumbers(b, uint64(len(reigns)))
	for _, each := range reigns {
		b = codec.AppendNumbers(b, each.term, each.index, each.run)
	}
	return b
}

func readReigns(r *codec.Reader) (reigns []reign) {
	for range readCount(r) {
		reigns = append(reigns, reign{readPosition(r), r.Uvarint()})
	}
	return reigns
}
