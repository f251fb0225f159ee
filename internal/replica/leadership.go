package replica

import (
	"bytes"
	"container/list"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/base/timing"
	"github.com/rootfence/rootfence/internal/replica/calls"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

const (
	// maxUnappliedBytes of proposals may be under way before ordinary requests are refused.
	maxUnappliedBytes = 64 << 20
	// healthMemory is how long a silent member's last report of its disk still counts.
	healthMemory = 2 * time.Second
)

// leadership is one Role's life, and the Leader that the Role sees.
type leadership struct {
	r    *replica
	role Role
	// requests holds each *calls.Request that the Role has not answered.
	requests list.List
	// early has the requests that wait for the Role to start.
	early []*calls.Request
	// taking is the request that the Role is being given, or nil.
	taking *calls.Request

	unsent []*raftpb.Entry
	// hurried says that a revoke waits for one of them.
	hurried bool
	// callbacks has one place for each proposal that is not yet applied.
	callbacks      []callback
	unappliedBytes int
	lastIndex      uint64

	// One batch of reads is being confirmed at a time, and the next one gathers meanwhile.
	gathering, confirming []func()
	readContext           []byte
	confirmed             []confirmedReads
	// patient has this turn's reads for gathered requests, and riding those that wait for an entry to confirm them.
	patient []func()
	riding  []confirmedReads

	handover
	// changeIndex is the last change of members that this leadership proposed.
	changeIndex                    uint64
	recentCommit, nextRecentCommit uint64

	passes map[topology.NodeID]promisedPass
}

type callback struct {
	applied    func(any)
	proposedAt Instant
}

type confirmedReads struct {
	index uint64
	ready []func()
}

func (r *replica) beginLeadership() {
	l := &leadership{r: r, lastIndex: r.applied.index, recentCommit: r.commit, nextRecentCommit: r.commit}
	for _, p := range r.restart.peers {
		p.fitSince, p.fitterSince = 0, 0
	}
	l.passes, l.unsent = map[topology.NodeID]promisedPass{}, r.openingEntries()
	l.role = r.machine.Lead(l)
	r.leadership = l
	r.publish()
	r.node.calls.Learn(r.id, r.node.self, r.location())
	close(*r.node.elected.Swap(new(make(chan struct{}))))
}

func (r *replica) endLeadership() {
	l := r.leadership
	if l == nil {
		return
	}
	r.leadership = nil
	r.node.linger()
	r.node.calls.Learn(r.id, r.node.self, r.location())
	l.releaseEarly()
	for l.requests.Len() > 0 {
		l.answer(l.requests.Front(), nil, reason.OutcomeUnknown.Errorf(
			"the leader of %s changed before it answered; try again with the same key", r.group().Name))
	}
}

func (r *replica) location() calls.Location {
	return calls.Location{
		Term: r.term, Leader: r.liveLeader(), Serving: r.leadership != nil && r.leadership.successor == 0,
	}
}

func (r *replica) onRequest(q *calls.Request) {
	l := r.leadership
	switch {
	case l == nil || l.successor != 0 || q.Term != r.term:
		r.node.linger()
		q.Refuse()
	case q.Class != calls.Urgent && l.overloaded(q):
		q.Reply(nil,
			reason.Overloaded.Errorf("%s cannot write as fast as it is asked to; try again later", r.group().Name))
	case q.Class == calls.Normal && l.isStarting():
		l.early = append(l.early, q)
	default:
		place := l.requests.PushBack(q)
		l.taking = q
		l.role.Request(q.Message, func(message proto.Message, err error) { l.answer(place, message, err) })
		l.taking = nil
	}
}

// overloaded reports that a request's caller has given up, or that writes are far behind.
func (l *leadership) overloaded(q *calls.Request) bool {
	return l.r.now > q.Deadline ||
		q.Class == calls.Normal && (l.unappliedBytes > maxUnappliedBytes || l.r.checkpointsLag())
}

func (l *leadership) answer(place *list.Element, message proto.Message, err error) {
	q, open := place.Value.(*calls.Request)
	if !open {
		return
	}
	if !calls.IsPart(message) {
		l.requests.Remove(place)
		place.Value = nil
	}
	q.Reply(message, err)
}

// dropAbandoned forgets the requests whose callers have given up, since a Role need not answer.
func (l *leadership) dropAbandoned() {
	for place := l.requests.Front(); place != nil; {
		next := place.Next()
		if l.r.now > place.Value.(*calls.Request).Deadline {
			l.answer(place, nil, reason.OutcomeUnknown.Errorf("%s did not answer in time; try again with the same key",
				l.r.group().Name))
		}
		place = next
	}
}

func (l *leadership) step() (wake Instant) {
	if len(l.early) > 0 && (l.successor != 0 || !l.isStarting()) {
		l.releaseEarly()
	}
	if wake = l.role.Step(); len(l.early) > 0 {
		// An entry that is applied later in this step may end the start, and causes another step.
		wake = min(wake, l.r.startBy)
	}
	l.flush()
	if l.successor == 0 {
		return wake
	}
	if until := l.finishBy(); l.r.now < until {
		l.noteFinishing()
		return min(wake, until)
	}
	l.r.endLeadership()
	if l.successor == l.r.node.self {
		l.r.takeOver()
		return l.r.now
	}
	l.r.raft.TransferLeader(uint64(l.successor))
	return Never
}

// flush gives raft the proposals and reads of this round, each kind as one message.
// Raft refuses them only if it has just stepped down, which ends the Role before it can tell.
func (l *leadership) flush() {
	// Proposals wait for a change of members to commit. So a new voter learns that it is
	// one before it has an entry that counts on it, and reports that entry to polls.
	if len(l.unsent) > 0 && l.r.applied.index >= l.changeIndex {
		l.r.raft.propose(l.unsent...)
		l.lastIndex += uint64(len(l.unsent))
		l.unsent, l.hurried, l.r.spare.hurried = nil, false, l.hurried || l.r.spare.hurried
		// A majority acknowledges these entries in this term, and after the reads came. So that confirms the reads as
		// heartbeats would, and spares four messages.
		if len(l.patient) > 0 {
			l.riding, l.patient = append(l.riding, confirmedReads{l.lastIndex, l.patient}), nil
		}
	}
	l.gathering, l.patient = append(l.gathering, l.patient...), nil
	if len(l.gathering) > 0 && len(l.confirming) == 0 {
		l.r.reads++
		l.confirming, l.gathering, l.readContext = l.gathering, nil, codec.AppendNumbers(nil, l.r.reads)
		l.r.raft.ReadIndex(l.readContext)
	}
}

func (l *leadership) apply(entry Entry) {
	applied, commits := l.callbacks[0].applied, &timing.SinkCommit
	if g := l.r.group(); g != nil && (g.Kind == topology.KindAuthority || g.Kind == topology.KindControl) {
		commits = &timing.ShardCommit
	}
	l.r.spare.noteCommit(l.r.now - l.callbacks[0].proposedAt)
	commits.Observe(l.r.now-l.callbacks[0].proposedAt, 1)
	l.callbacks[0], l.callbacks = callback{}, l.callbacks[1:]
	l.unappliedBytes -= len(entry.Data)
	entry.Awaited = applied != nil
	if result := l.r.machine.Apply(entry); applied != nil {
		applied(result)
	}
}

func (l *leadership) finishReads(states []raft.ReadState) (progressed bool) {
	for _, s := range states {
		if bytes.Equal(s.RequestCtx, l.readContext) {
			l.confirmed = append(l.confirmed, confirmedReads{s.Index, l.confirming})
			l.confirming, progressed = nil, true
		}
	}
	for _, reads := range [...]*[]confirmedReads{&l.confirmed, &l.riding} {
		for len(*reads) > 0 && (*reads)[0].index <= l.r.applied.index {
			for _, ready := range (*reads)[0].ready {
				ready()
			}
			*reads, progressed = slices.Delete(*reads, 0, 1), true
		}
	}
	return progressed
}

func (l *leadership) Now() Instant        { return l.r.node.shell.Now() }
func (l *leadership) WallTime() time.Time { return l.r.node.shell.WallTime() }
func (l *leadership) Map() *topology.Map  { return l.r.node.Map() }

func (l *leadership) Arrived() Instant {
	if l.taking == nil {
		return l.Now()
	}
	return l.taking.Arrived
}

func (l *leadership) Version() topology.Version { return l.r.version }

func (l *leadership) LowOnDisk() bool { return l.r.node.lowOnRoom() || l.aPeerSays(healthLowOnDisk) }

func (l *leadership) NearReserve() bool {
	return l.r.node.nearReserve() || l.aPeerSays(healthNearReserve)
}

func (l *leadership) aPeerSays(h health) bool {
	return slices.ContainsFunc(l.r.restart.peers, func(p *peer) bool {
		return p.health&h != 0 && l.r.now-p.heard < healthMemory
	})
}

func (l *leadership) Suspect() bool   { return l.r.recovery.IsSuspect() }
func (l *leadership) ClearSuspicion() { l.r.restart.clear() }

func (l *leadership) Propose(data []byte, applied func(result any)) {
	if len(data) == 0 || len(data) > MaxFrame-maxMessageBytes {
		panic("replica: a proposal is empty or does not fit in a frame")
	}
	l.unsent = append(l.unsent, &raftpb.Entry{Data: data})
	l.callbacks = append(l.callbacks, callback{applied, l.r.now})
	l.unappliedBytes += len(data)
}

func (l *leadership) Hurry() { l.hurried = len(l.unsent) > 0 }

func (l *leadership) Round() bool { return l.r.mailbox.Round() }

func (l *leadership) CheckpointSoon() { l.r.dueAt = 0 }

func (l *leadership) Read(ready func()) {
	if l.taking != nil && l.taking.Gathered && l.taking.Class == calls.Normal {
		l.patient = append(l.patient, ready)
		return
	}
	if l.taking == nil || l.taking.Class != calls.Background {
		l.gathering = append(l.gathering, ready)
		return
	}
	// The reading is the costly part of such a request, so it takes its turn in that class too.
	l.gathering = append(l.gathering, func() {
		queued := l.r.post(Background, func() {
			if l.r.leadership == l {
				ready()
			}
		})
		if !queued {
			ready()
		}
	})
}

func (l *leadership) Call(to topology.GroupID, request proto.Message, options CallOptions, done Reply) {
	l.r.node.Call(to, request, options, func(message proto.Message, err error) {
		l.r.post(Internal, func() {
			if l.r.leadership == l {
				done(message, err)
			}
		})
	})
}
