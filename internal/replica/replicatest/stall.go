package replicatest

import (
	"slices"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// NeedsEmptying reports the one stall that replicas must not end by themselves, so that a test may empty the node's
// disk. Its log has lost an entry that no voter has. So many others have restarted, and wait for its answer, that the
// rest can elect no leader. Those may have confirmed the entry, and forgotten it.
//
// all has the status of each running replica of the group, and members are the map's.
func NeedsEmptying(node topology.NodeID, members []topology.NodeID, all map[topology.NodeID]replica.Status) bool {
	own := all[node]
	voters := own.Voters
	if len(voters) == 0 { // It has lost its store.
		voters = members
	}
	waiting, free := 0, 0
	for id, s := range all {
		// A learner cannot lead, so it reports only what it knows to be committed.
		withholds := id != node && slices.Contains(s.Learners, id) && s.Commit < own.Lost.Index
		switch {
		case !s.Last.Before(own.Lost) && !withholds:
			return false
		case id == node || s.Role == "" || !slices.Contains(voters, id):
		case s.Leader == 0 && slices.Contains(s.WaitingFor, node):
			// It has yet to join, or votes for no log without the entry, of which it heard as it joined.
			waiting++
		default:
			free++
		}
	}
	return own.Damaged && waiting > 0 && 2*free <= len(voters)
}
