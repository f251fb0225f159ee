package sim

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/sim/history"
)

// groupFacts is what the simulator has seen of one group, over all its replicas.
type groupFacts struct {
	// applied has every entry that any replica has applied, ascending.
	applied []replica.Entry
	// term and leader are those of the newest leadership.
	term   uint64
	leader *process
	// staleRequestAt is the last time at which an older leadership took a request.
	staleRequestAt time.Duration
	// renewedAt is when the newest leadership of this shard last heard each partition ask about its view.
	renewedAt map[topology.GroupID]time.Duration
	// lastPayment is the sequence of the last atomic effect, and paymentsMade counts those that were not declined.
	lastPayment, paymentsMade uint64
	damage
}

// spy passes everything on to a state machine, and checks that it gets the same log as every other.
type spy struct {
	replica.Machine
	process *process
	group   *topology.Group
	facts   *groupFacts
	// next is the place in facts.applied that must come next, or 0 before the first entry.
	next int
}

func (p *process) spyOn(machines map[string]replica.Open) map[string]replica.Open {
	open := func(group *topology.Group, state store.Reader) replica.Machine {
		s := &spy{Machine: machines[group.Kind](group, state), process: p, group: group, facts: p.w.groups[group.ID]}
		p.machines[group.ID] = s
		return s
	}
	return map[string]replica.Open{topology.KindControl: open, topology.KindAuthority: open, topology.KindSink: open}
}

func (s *spy) Apply(entry replica.Entry) any {
	f := s.facts
	at, _ := slices.BinarySearchFunc(f.applied, entry.Index, func(e replica.Entry, index uint64) int {
		return cmp.Compare(e.Index, index)
	})
	if at == len(f.applied) {
		f.applied = append(f.applied, replica.Entry{
			Index: entry.Index, Term: entry.Term, Version: entry.Version, Data: bytes.Clone(entry.Data),
		})
		s.noteSeals(entry)
	}
	first := f.applied[at]
	if first.Index != entry.Index || first.Term != entry.Term || first.Version != entry.Version ||
		!bytes.Equal(first.Data, entry.Data) || s.next != 0 && at != s.next {
		history.Violate(history.OneLog,
			"node %d applies entry %d of term %d in %s, which is not what the other replicas applied next",
			s.process.node.id, entry.Index, entry.Term, s.group.Name)
	}
	s.next = at + 1
	s.noteDrafts(entry)
	s.noteMoves(entry)
	s.process.w.applying = s
	defer func() { s.process.w.applying = nil }()
	return s.Machine.Apply(entry)
}

const ledAtNextVersion = "a Role began at the next version"

func (s *spy) Lead(leader replica.Leader) replica.Role {
	if leader.Version() == highestVersion {
		s.process.w.note(ledAtNextVersion, s.group.Name)
	}
	term := s.process.node.status(s.group.ID).Term
	// A process that has crashed inside its step runs to the end of that, and has no term.
	if f := s.facts; term > f.term {
		f.term, f.leader = term, s.process
	} else if term == f.term && f.leader != s.process && !s.process.dead {
		history.Violate(history.OneLog,
			"nodes %d and %d both lead term %d of %s", f.leader.node.id, s.process.node.id, term, s.group.Name)
	}
	return &spyRole{s.Machine.Lead(oneVersion{leader, leader.Version()}), s, term}
}

// oneVersion checks that a Role proposes at one version, which is not the first.
type oneVersion struct {
	replica.Leader
	began topology.Version
}

// Unwrap is for replica.Common.
func (l oneVersion) Unwrap() replica.Leader { return l.Leader }

func (l oneVersion) Propose(data []byte, applied func(any)) {
	if l.began < topology.LowestVersion || l.Version() != l.began {
		history.Violate(history.OneLog, "a Role that began at version %d proposes at version %d", l.began, l.Version())
	}
	l.Leader.Propose(data, applied)
}

type spyRole struct {
	replica.Role
	spy  *spy
	term uint64
}

func (r *spyRole) Request(request proto.Message, reply replica.Reply) {
	f, now := r.spy.facts, r.spy.process.time()
	if r.term < f.term {
		f.staleRequestAt = max(f.staleRequestAt, now)
	} else if renew, ok := request.(*pb.Renew); ok {
		for _, id := range append([]uint32{renew.Partition}, renew.Neighbors...) {
			partition := topology.GroupID(id)
			f.renewedAt[partition] = max(f.renewedAt[partition], now)
		}
	}
	r.Role.Request(request, reply)
}

func (r *spyRole) IsStarting() bool { return replica.IsStarting(r.Role) }

// reader is a replica.Leader that lets a follower's machine answer reads, once the run is over.
type reader struct{ *process }

func (reader) Version() topology.Version {
	return topology.HighestVersion
}
func (reader) Offload(_ replica.Priority, job, done func()) {
	job()
	done()
}
func (r reader) Arrived() replica.Instant                                               { return r.Now() }
func (reader) Hurry()                                                                   {}
func (reader) Round() bool                                                              { return true }
func (reader) Suspect() bool                                                            { return false }
func (reader) ClearSuspicion()                                                          {}
func (reader) CheckpointSoon()                                                          {}
func (reader) StoreIsBehind() bool                                                      { return false }
func (reader) NearReserve() bool                                                        { return false }
func (reader) LowOnDisk() bool                                                          { return false }
func (reader) Propose([]byte, func(any))                                                {}
func (reader) Read(ready func())                                                        { ready() }
func (reader) Call(topology.GroupID, proto.Message, replica.CallOptions, replica.Reply) {}

// answers returns what the machine says to each read.
func (s *spy) answers(reads []proto.Message) (answers []proto.Message) {
	role := s.Machine.Lead(reader{s.process})
	for _, read := range reads {
		role.Request(read, func(answer proto.Message, _ error) { answers = append(answers, answer) })
		if s.process.archives {
			role.Step() // It takes what the archive has answered.
		}
	}
	return answers
}
