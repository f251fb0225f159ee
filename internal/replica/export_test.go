package replica

import "github.com/rootfence/rootfence/internal/wire/topology"

// ExpireLeader lets a script skip the wait for an election. The replica forgets its
// leader, and campaigns at its next step if campaign is set.
func (n *Node) ExpireLeader(group topology.GroupID, campaign bool) {
	r := n.replica(group)
	r.post(Internal, func() {
		if r.raft == nil {
			return
		}
		must(r.raft.ForgetLeader())
		if r.advance(); campaign {
			r.campaignAt = 0
		}
	})
}

// EntriesInMemory counts a replica's entries.
func (n *Node) EntriesInMemory(group topology.GroupID) uint64 {
	log := n.replica(group).log
	return log.last().index - log.base()
}
