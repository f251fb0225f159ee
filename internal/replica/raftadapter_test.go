package replica

import (
	"log/slog"
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// soloLeader is node 1 of three, elected with the vote of node 2, which then says nothing more by itself.
type soloLeader struct {
	*raftAdapter
	log  *raftLog
	sent []*raftpb.Message
}

func newSoloLeader(t *testing.T) *soloLeader {
	base := checkpoint{position: position{1, 1}, members: membership{voters: []topology.NodeID{1, 2, 3}}}
	l := &soloLeader{log: newRaftLog(base, nil, nil)}
	must(l.log.SetHardState(&raftpb.HardState{Term: new(uint64(1)), Commit: new(uint64(1))}))
	l.raftAdapter = newRaftAdapter(1, l.log, 1, slog.New(slog.DiscardHandler))
	must(l.Campaign())
	l.hear(raftpb.MsgPreVoteResp, 0)
	l.hear(raftpb.MsgVoteResp, 0)
	l.hear(raftpb.MsgAppResp, 2)
	if status := l.BasicStatus(); status.RaftState != raft.StateLeader || status.GetCommit() != 2 {
		t.Fatalf("after the election it is %+v", status)
	}
	l.sent = nil
	return l
}

func (l *soloLeader) hear(kind raftpb.MessageType, index uint64) {
	l.settle()
	l.feed(&raftpb.Message{Type: &kind, From: new(uint64(2)), To: new(uint64(1)), Term: new(uint64(2)), Index: &index})
	l.settle()
}

func (l *soloLeader) settle() {
	for l.HasReady() {
		for _, m := range l.Ready().Messages {
			if m.GetType() == raftpb.MsgStorageAppend {
				must(l.log.Append(m.Entries))
			}
			l.feed(m.Responses...)
			l.sent = append(l.sent, m)
		}
	}
}

func TestProposedEntriesShareOneAppendAndKeepTheirType(t *testing.T) {
	l := newSoloLeader(t)
	l.propose(&raftpb.Entry{Data: []byte("a")}, &raftpb.Entry{Type: entryVersion.Enum(), Data: []byte("b")})
	l.settle()
	var appends []*raftpb.Message
	for _, m := range l.sent {
		if m.GetType() == raftpb.MsgApp && m.GetTo() == 2 {
			appends = append(appends, m)
		}
	}
	if len(appends) != 1 || len(appends[0].Entries) != 2 || appends[0].Entries[1].GetType() != entryVersion {
		t.Fatalf("it sent %v", appends)
	}
}

func TestALeaderStepsDownInItsOwnTerm(t *testing.T) {
	l := newSoloLeader(t)
	l.stepDown()
	if status := l.BasicStatus(); status.RaftState != raft.StateFollower || status.GetTerm() != 2 {
		t.Fatalf("it is %+v", status)
	}
}

func TestALeaderConfirmsItselfOnlyAfterAnotherMemberHasAnsweredALaterHeartbeat(t *testing.T) {
	l := newSoloLeader(t)
	sent := func(kind raftpb.MessageType, to uint64) *raftpb.Message {
		at := slices.IndexFunc(l.sent, func(m *raftpb.Message) bool { return m.GetType() == kind && m.GetTo() == to })
		if at < 0 {
			return nil
		}
		return l.sent[at]
	}
	// The message is framed as it is between nodes, which leaves out all but an entry's term, type and data.
	l.feed(readMessage(&codec.Reader{Rest: appendMessage(nil, askToConfirm(3, 1))}, 3, 1))
	l.hear(raftpb.MsgHeartbeatResp, 0) // It answers an earlier heartbeat.
	heartbeat := sent(raftpb.MsgHeartbeat, 2)
	if heartbeat == nil || sent(raftpb.MsgReadIndexResp, 3) != nil {
		t.Fatalf("before a majority has answered, it sent %v", l.sent)
	}
	l.feed(&raftpb.Message{
		Type: raftpb.MsgHeartbeatResp.Enum(), From: heartbeat.To, To: heartbeat.From, Term: heartbeat.Term,
		Context: heartbeat.Context,
	})
	if l.settle(); sent(raftpb.MsgReadIndexResp, 3) == nil || l.log.last().index != 2 {
		t.Fatalf("after that, it sent %v, and has a log up to %v", l.sent, l.log.last())
	}
}

func TestAMemberThatKnowsNoLeaderConfirmsNone(t *testing.T) {
	l := newSoloLeader(t)
	l.stepDown()
	l.settle()
	l.sent = nil
	l.feed(askToConfirm(3, 1))
	if l.settle(); len(l.sent) > 0 {
		t.Fatalf("it sent %v", l.sent)
	}
}

func TestARaisedTermHasNoLeaderAndChangesNoEntry(t *testing.T) {
	l := newSoloLeader(t)
	l.raiseTerm(7)
	l.settle()
	status := l.BasicStatus()
	if status.RaftState != raft.StateFollower || status.GetTerm() != 7 || status.Lead != 0 || l.log.last().index != 2 {
		t.Fatalf("it is %+v, with a log up to %v", status, l.log.last())
	}
}
