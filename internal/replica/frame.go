package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// envelope opens the body of each frame that is only good between two runs.
type envelope struct {
	fromRun, toRun uint64
	health         health
}

// health is what a replica says of itself.
type health uint64

const (
	healthLowOnDisk health = 1 << iota
	// healthUnfit means that it would make a poor leader just now.
	healthUnfit
	// healthSuspect is Leader.Suspect.
	healthSuspect
	// healthOutran means that it leads, and no longer has the entries that the receiver lacks.
	healthOutran
	// healthNearReserve is Leader.NearReserve.
	healthNearReserve
	// healthResigned means that its node is stopping.
	healthResigned
	// healthStandsBack means that it has a handicap, or lately had (standback.go).
	healthStandsBack
	// These are the flaws, with any of which it could not serve as the leader (fitness.go). Release 0.6.0 ignores them.
	healthLacksTenant
	healthCutFromMajority
	healthCutFromAuthority

	healthFlaws = healthLacksTenant | healthCutFromMajority | healthCutFromAuthority
)

func (e envelope) appendTo(b []byte) []byte {
	return codec.AppendNumbers(b, e.fromRun, e.toRun, uint64(e.health))
}

func readEnvelope(r *codec.Reader) envelope {
	return envelope{r.Uvarint(), r.Uvarint(), health(r.Uvarint())}
}

func messageSize(m *raftpb.Message) int {
	size := len(m.Context)
	for _, e := range m.Entries {
		size += len(e.Data) + 16
	}
	return size
}

func appendMessage(b []byte, m *raftpb.Message) []byte {
	b = codec.AppendNumbers(
		b,
		uint64(m.GetType()),
		m.GetTerm(),
		m.GetLogTerm(),
		m.GetIndex(),
		m.GetCommit(),
		m.GetRejectHint(),
		number(m.GetReject()),
	)
	return appendEntries(codec.AppendBytes(b, m.Context), m.Entries)
}

func readMessage(r *codec.Reader, from, to topology.NodeID) *raftpb.Message {
	// One allocation holds the message and what its fields point to.
	f := &struct {
		message                                      raftpb.Message
		kind                                         raftpb.MessageType
		from, to, term, logTerm, index, commit, hint uint64
		reject                                       bool
	}{
		from: uint64(from), to: uint64(to), kind: raftpb.MessageType(r.Uvarint()),
		term: r.Uvarint(), logTerm: r.Uvarint(), index: r.Uvarint(), commit: r.Uvarint(), hint: r.Uvarint(),
		reject: readBool(r),
	}
	m := &f.message
	m.Type, m.From, m.To, m.Term, m.LogTerm = &f.kind, &f.from, &f.to, &f.term, &f.logTerm
	m.Index, m.Commit, m.RejectHint, m.Reject = &f.index, &f.commit, &f.hint, &f.reject
	m.Context = r.Bytes()
	m.Entries = readEntries(r, f.index)
	return m
}
