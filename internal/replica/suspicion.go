package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A member that is not suspect speaks for its own log, and for no other. If its mere presence cleared a replica, the
// first of three machines to be put back from a backup would be cleared by the last, and then clear that one in turn.
// model/staggered.pml checks this.

// holdsHistoryOf reports that this replica's log has all that the message's sender may have helped to commit.
func (r *replica) holdsHistoryOf(m *raftpb.Message) bool {
	if m.GetTerm() != r.term {
		return false
	}
	switch m.GetType() {
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		// The sender follows this replica, whose voters had all polled the sender.
		return r.state == raft.StateLeader
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		// The sender leads. An entry of its term follows all that it was elected with, and the floor covers what it
		// had added by the time of the poll.
		return r.log.at(r.commit).term == r.term && !r.restart.underFloor(r.log.last())
	}
	return false
}
