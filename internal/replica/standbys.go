package replica

import (
	"slices"

	"github.com/rootfence/rootfence/internal/wire/topology"
)

// Repair moves a replica off a silent member, which hears nothing of it. If the members that made the move then come
// back on old or empty disks, they and the silent one name only each other, and would serve an old log. So repair
// moves a replica only to a *standby*, which every member's saved map names beforehand. When the members that may have
// forgotten are enough to have made a move, a round of polls waits for the standbys too. model/standby.pml checks this.

// standbys are a group's, according to one map.
type standbys struct {
	mapVersion uint64
	nodes      []topology.NodeID
}

func standbysIn(m *topology.Map, id topology.GroupID) standbys {
	return standbys{m.Proto.GetVersion(), m.Group(id).Standbys}
}

// remembers reports that the log has each change of members that an earlier run may have helped to commit.
func (r *replica) remembers() bool {
	return r.recovery.HasJoined() && !r.restart.underFloor(r.log.last())
}

// newestStandbys goes by the newest map that this node or any answer has.
// That map either shows the next move, or lists the node to which it went.
func (rule *restartRule) newestStandbys() []topology.NodeID {
	newest := standbysIn(rule.replica.node.Map(), rule.replica.id)
	for _, p := range rule.peers {
		if p.report != nil && p.report.standbys.mapVersion > newest.mapVersion {
			newest = p.report.standbys
		}
	}
	return newest.nodes
}

// neededStandbys returns none while each majority of the named members may have one that remembers.
func (rule *restartRule) neededStandbys(named []topology.NodeID) []topology.NodeID {
	forgetful := 1 // A replica polls only until it remembers.
	for _, p := range rule.peers {
		if p.report != nil && !p.report.remembers && slices.Contains(named, p.id) {
			forgetful++
		}
	}
	if 2*forgetful <= len(rule.replica.group().Members) {
		return nil
	}
	return rule.newestStandbys()
}
