package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rootfence/rootfence/internal/replica/calls"
	"github.com/rootfence/rootfence/internal/replica/frames"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// ExpireLeader lets a script skip the wait for an election. The replica forgets its
// leader, and campaigns at its next step if campaign is set.
func (n *Node) ExpireLeader(group topology.GroupID, campaign bool) {
	r := n.replica(group)
	r.post(Internal, func() {
		if r.raft == nil {
			return
		}
		must(r.raft.ForgetLeader())
		r.advance()
		if campaign {
			r.campaignAt = 0
		}
	})
}

// EntriesInMemory counts a replica's entries.
func (n *Node) EntriesInMemory(group topology.GroupID) uint64 {
	log := n.replica(group).log
	return log.last().index - log.base()
}

// ClaimToLead sends another node what a leader of that term would: a heartbeat, and its location.
func (n *Node) ClaimToLead(group topology.GroupID, to topology.NodeID, term uint64) {
	r := n.replica(group)
	r.frameMessage(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), To: new(uint64(to)), Term: &term}).send(n)
	n.calls.Tell(to, group, calls.Location{Term: term, Leader: n.self, Serving: true})
}

// PassedEchoRequest returns a frame that claims to have been passed on for that node.
func PassedEchoRequest(from topology.NodeID) []byte {
	return append(append(frames.New(frames.Passed, 0, 0), byte(from)), frames.New(frames.EchoRequest, 0, 0)...)
}

// AsOlderRelease returns a frame as release 0.4.0 would have sent it.
func AsOlderRelease(frame []byte) []byte {
	body := &codec.Reader{Rest: frame}
	if _, kind, group := frames.ReadHeader(body); kind == frames.Answer {
		if g := readGreeting(body); g.report != nil {
			g.report.version = topology.FirstVersion
			return g.frame(kind, group)
		}
	}
	return frame
}

// RecoveredBeforeOpening returns how many records and entries of the log a replica holds until its store has opened.
func (n *Node) RecoveredBeforeOpening(group topology.GroupID) (held int) {
	for _, rec := range n.replica(group).recovered.records {
		held += 1 + len(rec.entries)
	}
	return held
}

// NearReserve is that of the group's leadership on this node.
func (n *Node) NearReserve(group topology.GroupID) bool {
	return n.replica(group).leadership.NearReserve()
}

// GrantsPass reports whether a frame is a pass.
func GrantsPass(frame []byte) bool {
	_, kind, _ := frames.ReadHeader(&codec.Reader{Rest: frame})
	return kind == frames.GrantPass
}

// AsksForVote reports whether a frame is a candidate's request for a real vote.
func AsksForVote(frame []byte) bool {
	body := &codec.Reader{Rest: frame}
	_, kind, _ := frames.ReadHeader(body)
	readEnvelope(body)
	return kind == frames.Raft && raftpb.MessageType(body.Uvarint()) == raftpb.MsgVote
}
