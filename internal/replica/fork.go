package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rootfence/rootfence/internal/wire/topology"
)

// A leader that was elected on old disks, after a rollback or a wrong vouch, has a history of its own. Raft would
// acknowledge its entries unseen wherever this replica has committed others, and a snapshot would replace the store.
// This disk may be the only one with what was lost, so the node stops.

// ForkedError says that another member of a group has other entries than this replica has committed.
type ForkedError struct {
	Group, Member string
	Index         uint64
}

func (e *ForkedError) Error() string {
	return fmt.Sprintf("%s has %s with another entry %d than this node has committed, so disks were rolled back; "+
		"stop all its members, put the newest data directory back on each or empty it, and only then start them",
		e.Member, e.Group, e.Index)
}

// contradicts reports that an entry cannot be in one history with those that this replica has committed.
func (r *replica) contradicts(p position) bool {
	if p.index == 0 || p.index > r.commit {
		return false
	}
	if base := r.log.base(); p.index < base {
		return p.term > r.log.at(base).term
	}
	return r.log.at(p.index) != p
}

// stopsAtFork takes positions from a log that must have all that is committed.
func (r *replica) stopsAtFork(from topology.NodeID, positions ...position) bool {
	at := slices.IndexFunc(positions, r.contradicts)
	if at >= 0 {
		r.haltAtFork(from, positions[at].index)
	}
	return at >= 0
}

func (r *replica) haltAtFork(member topology.NodeID, index uint64) {
	r.halt(&ForkedError{Group: r.group().Name, Member: r.node.Map().NodeName(member), Index: index})
}

func (r *replica) stopsAtLineage(from topology.NodeID, other lineage) bool {
	index := r.lineage().forkFrom(other)
	if index != 0 {
		r.haltAtFork(from, index)
	}
	return index != 0
}

// stopsBeforeJoining spares a replica that has joined, or one stray disk could stop a whole group that serves.
func (rule *restartRule) stopsBeforeJoining(from topology.NodeID, a *report) bool {
	return !rule.replica.recovery.HasJoined() && rule.replica.stopsAtLineage(from, a.lineage)
}

// appendForks looks at the entry that an append follows, and at its last one that is committed here.
func (r *replica) appendForks(from topology.NodeID, m *raftpb.Message) bool {
	previous := position{m.GetLogTerm(), m.GetIndex()}
	last := previous
	if previous.index < r.commit && len(m.Entries) > 0 {
		last = positionOf(m.Entries[min(r.commit-previous.index, uint64(len(m.Entries)))-1])
	}
	return r.stopsAtFork(from, previous, last)
}
