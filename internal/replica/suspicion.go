package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rootfence/rootfence/internal/replica/recovery"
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

func (rule *restartRule) clear() {
	if r := rule.replica; r.recovery.IsSuspect() { // Almost every message comes here.
		r.note(recovery.HistoryShown)
	}
	rule.restarted = nil
}

// meet is greet. It also makes the replica suspect again once a majority has restarted without it, since it may have
// been cut off while those committed more, and they may have forgotten that.
func (rule *restartRule) meet(p *peer, g greeting) (fresh bool) {
	r, before := rule.replica, p.run
	if fresh = rule.greet(p, g); p.run != before {
		r.note(recovery.PeerRestarted) // A member that still leads is soon confirmed again.
	}
	if p.run == before || r.recovery.IsSuspect() || !slices.Contains(r.members.voters, p.id) {
		return fresh
	}
	if rule.restarted = sortedSet(append(rule.restarted, p.id)); 2*len(rule.restarted) > len(r.members.voters) {
		// No Role may see suspicion begin, so the leadership ends first.
		if r.advance(); r.state == raft.StateLeader {
			r.raft.stepDown()
			r.advance()
		}
		r.note(recovery.MajorityRestarted)
	}
	return fresh
}
