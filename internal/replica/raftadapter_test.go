package replica

import (
	"log/slog"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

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

func TestARaisedTermHasNoLeaderAndChangesNoEntry(t *testing.T) {
	l := newSoloLeader(t)
	l.raiseTerm(7)
	l.settle()
	status := l.BasicStatus()
	if status.RaftState != raft.StateFollower || status.GetTerm() != 7 || status.Lead != 0 || l.log.last().index != 2 {
		t.Fatalf("it is %+v, with a log up to %v", status, l.log.last())
	}
}
