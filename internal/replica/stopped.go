package replica

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/rootfence/rootfence/internal/wire/topology"
)

// quickSlot takes the place of electionSlot once the leader is known to have stopped. The members learn that within
// moments of each other, so their turns can be much closer than after a silence.
const quickSlot = 20 * time.Millisecond

// PeerStopped reports that a node's process has ended: its connections have closed, and its port refuses new ones.
// Nobody then waits for it to time out. A wrong report costs no safety, and no leader unless a majority gets one.
func (n *Node) PeerStopped(id topology.NodeID) {
	n.calls.PeerStopped(id)
	for _, r := range n.sortedReplicas() {
		if s := r.status.Load(); s != nil && s.Leader == id {
			r.hear(func(r *replica) { r.outliveLeader(id) })
		}
	}
}

func (r *replica) outliveLeader(id topology.NodeID) {
	if r.advance(); r.raft == nil || r.state != raft.StateFollower || r.leader != id {
		return
	}
	now := r.node.shell.Now()
	r.campaignAt = now + time.Duration(r.rank())*(quickSlot+r.roundTrip)
	r.quickUntil = now + electionTimeout + r.distanceAllowance()
	must(r.raft.ForgetLeader())
	r.advance()
	r.node.calls.PeerStopped(id) // A tick may have named that leader again since the first report.
}

// retrySlot is the least time between two of this replica's campaigns.
func (r *replica) retrySlot() time.Duration {
	if r.now < r.quickUntil {
		return quickSlot + r.roundTrip
	}
	return electionSlot + r.roundTrip
}

// giveWay keeps a quick campaign from splitting the votes with a candidate that this replica is about to support.
func (r *replica) giveWay(candidate position) {
	if now := r.node.shell.Now(); now < r.quickUntil && !candidate.less(r.log.last()) {
		r.campaignAt = max(r.campaignAt, now+2*(quickSlot+r.roundTrip)+r.diskAllowance(now))
	}
}
