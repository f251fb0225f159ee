package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rootfence/rootfence/internal/replica/frames"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// A silent member may hold a vote or an acknowledgement that a starting replica has forgotten. Neither can do harm once
// the group has committed an entry that was made after that start: every earlier leader and every earlier candidate
// lacks the entry, and a majority that does not include the replica has it. So a run that waits for a silent member
// asks the leader for such an entry, and the leader's word that it is committed is the run's *pass*. The run then takes
// the entry's term, and votes for no log without the entry.
//
// This lets a new member join in place of a silent one, and one of five members restart while another is gone.
// model/pass.pml checks it.

// pass names a committed entry that was made after the run to which it is sent began.
type pass struct {
	entry  position
	voters []topology.NodeID
}

// promisedPass is the index that a leader must commit before one run of a member gets its pass.
type promisedPass struct{ run, index uint64 }

// askForPass is called at each tick. It first gives every member the time to answer, which needs no entry.
func (rule *restartRule) askForPass() {
	r := rule.replica
	if r.recovery.HasJoined() {
		return
	}
	if rule.waitedTicks++; rule.waitedTicks <= silentTicks || rule.claimant == 0 {
		return
	}
	if a := rule.peer(rule.claimant).report; a != nil && a.version >= topology.SixthVersion {
		outgoing{rule.claimant, r.beginFrame(frames.AskPass, rule.claimant, 0)}.send(r.node)
	}
}

func (r *replica) onAskPass(from topology.NodeID, e envelope) {
	l := r.leadership
	if l == nil || !r.isBetweenPresentRuns(from, e) {
		return
	}
	switch promised := l.passes[from]; {
	case promised.run != e.fromRun:
		l.passes[from] = promisedPass{e.fromRun, l.lastIndex + 1}
		l.unsent = append(l.unsent, &raftpb.Entry{})
	case promised.index <= r.applied.index:
		frame := codec.AppendNumbers(r.beginFrame(frames.GrantPass, from, 0), r.term, promised.index)
		r.node.send(from, LaneRaft, appendNodes(frame, r.members.voters))
	}
}

func readPass(r *codec.Reader) pass { return pass{readPosition(r), readNodes(r)} }

func (rule *restartRule) onPass(from topology.NodeID, e envelope, p pass) {
	r := rule.replica
	// The leader's answer says what it counts on.
	if !r.isBetweenPresentRuns(from, e) || r.recovery.HasJoined() || rule.peer(from).report == nil {
		return
	}
	// Any majority has a witness of an earlier run's farewell, which gives it to no later run once it has answered.
	answered := 0
	for _, id := range p.voters {
		if id != r.node.self && rule.peer(id).report != nil {
			answered++
		}
	}
	if r.weighLoss(); 2*answered > len(p.voters) && r.recovery.MayEndRound() {
		r.logger.Info("the group has committed an entry since this start", "unanswered", rule.awaited())
		rule.endRoundAt(p.entry.term, p.entry)
	}
}
