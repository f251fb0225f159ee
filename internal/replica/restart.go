package replica

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// restart is the state of the restart rule. A replica cannot tell an old disk from
// a current one, and Raft is unsafe if a member forgets, so at every start it:
//
//  1. is a new run, and hears nothing that was sent by or to another;
//  2. answers only polls until every other member has answered its own;
//  3. takes the highest term heard as voted in, and goes one higher if a leader
//     counts on an entry that it lacks;
//  4. votes only for a log that is as advanced as the best heard, the floor.
type restart struct {
	run   uint64
	peers []*peer // ascending by id
	// polling is set while a round of polls is open, and polled once one has ended.
	polling, polled bool
	floor           position
}

// peer is what a replica knows of another, in this run.
type peer struct {
	id topology.NodeID
	// run is 0 until a greeting echoes nonce. The nonce changes whenever run does,
	// so a run that is adopted was alive after the one before it.
	run, nonce uint64
	// echo is the peer's own nonce.
	echo   uint64
	report *report
	// stranger asks for a poll at the next tick, because the runs do not agree.
	stranger bool

	// heard is when it was last heard, and heardAt in which tick.
	heard     Instant
	heardAt   uint64
	health    health
	nextProbe uint64
	// fitSince is when it began to keep up with this leader, or 0.
	fitSince Instant
}

// greeting is a poll or its answer. An answer has a report only once the poller's
// run is adopted, so that nothing from its earlier runs can count after the report.
type greeting struct {
	run, nonce, echo uint64
	report           *report
}

// report is what a replica holds.
type report struct {
	term uint64
	last position
	// matched is how much of its log a leader believes the poller to have.
	matched uint64
	members []topology.NodeID
	// saved is the index of its checkpoint, and savedMembers the members there.
	saved        uint64
	savedMembers []topology.NodeID
}

func (g greeting) frame(kind frameKind, group topology.GroupID) []byte {
	b := codec.AppendNumbers(newFrame(kind, group, 0), g.run, g.nonce, g.echo, number(g.report != nil))
	if a := g.report; a != nil {
		b = codec.AppendNumbers(b, a.term, a.last.term, a.last.index, a.matched, a.saved)
		b = appendNodes(appendNodes(b, a.members), a.savedMembers)
	}
	return b
}

func readGreeting(r *codec.Reader) greeting {
	g := greeting{run: r.Uvarint(), nonce: r.Uvarint(), echo: r.Uvarint()}
	if readBool(r) {
		g.report = &report{
			term:         r.Uvarint(),
			last:         readPosition(r),
			matched:      r.Uvarint(),
			saved:        r.Uvarint(),
			members:      readNodes(r),
			savedMembers: readNodes(r),
		}
	}
	return g
}

// nonce is never 0, which means none.
func (n *Node) nonce() uint64 { return n.shell.Random() | 1 }

func (r *replica) peer(id topology.NodeID) *peer {
	at, found := slices.BinarySearchFunc(r.peers, id, func(p *peer, id topology.NodeID) int {
		return cmp.Compare(p.id, id)
	})
	if !found {
		r.peers = slices.Insert(r.peers, at, &peer{id: id, nonce: r.node.nonce()})
	}
	return r.peers[at]
}

// seal begins a frame between two runs. It returns nil if the peer's run is unknown.
func (r *replica) seal(kind frameKind, to topology.NodeID, bodySize int) []byte {
	p := r.peer(to)
	if p.run == 0 {
		p.stranger = true
		return nil
	}
	return envelope{r.run, p.run, r.health()}.appendTo(newFrame(kind, r.id, bodySize))
}

// admit reports whether a frame passed between the present runs.
func (r *replica) admit(from topology.NodeID, e envelope) bool {
	p := r.peer(from)
	if e.fromRun != p.run || e.toRun != r.run {
		p.stranger = true
		return false
	}
	p.heard, p.heardAt, p.health = r.now, r.ticks, e.health
	return true
}

// greet adopts the sender's run if the greeting is fresh, and reports whether it was.
func (r *replica) greet(p *peer, g greeting) (fresh bool) {
	p.echo = g.nonce
	if g.echo != p.nonce {
		return false
	}
	if g.run != p.run {
		p.run, p.nonce, p.fitSince = g.run, r.node.nonce(), 0
	}
	return true
}

func (r *replica) poll(p *peer) {
	p.stranger = false
	r.node.send(p.id, LaneRaft, greeting{run: r.run, nonce: p.nonce, echo: p.echo}.frame(framePoll, r.id))
}

func (r *replica) onPoll(from topology.NodeID, g greeting) {
	if r.absent {
		r.node.answerAbsent(from, r.id, g)
	}
	if r.log == nil {
		return
	}
	p := r.peer(from)
	r.greet(p, g)
	answer := greeting{run: r.run, nonce: p.nonce, echo: g.nonce}
	if g.run == p.run {
		answer.report = r.reportTo(from)
	}
	r.node.send(from, LaneRaft, answer.frame(frameAnswer, r.id))
}

// reportTo counts what is not yet synced too: raft may already have acted on it.
func (r *replica) reportTo(poller topology.NodeID) *report {
	r.advance()
	a := &report{
		term:         r.term,
		last:         later(r.log.last(), r.committed),
		members:      r.namedMembers(),
		saved:        r.saved.index,
		savedMembers: r.saved.members.all(),
	}
	if !r.votes() {
		// Its acknowledgements did not count, and it cannot lead: as a floor, its tail could bar everyone.
		a.last = later(r.log.at(r.commit), r.committed)
	}
	if r.state == raft.StateLeader {
		a.matched = r.progressOf(poller).Match
	}
	return a
}

// answerAbsent answers for a replica that the node does not have, as an empty one would.
func (n *Node) answerAbsent(to topology.NodeID, group topology.GroupID, g greeting) {
	a := &report{}
	if known := n.Map().Group(group); known != nil {
		a.members = known.Members
	}
	n.send(to, LaneRaft, greeting{echo: g.nonce, report: a}.frame(frameAnswer, group))
}

func (r *replica) onAnswer(from topology.NodeID, g greeting) {
	p := r.peer(from)
	switch {
	case r.log == nil || !r.greet(p, g):
	case g.report == nil:
		r.poll(p)
	default:
		p.report = g.report
		if r.polling && len(r.awaited()) == 0 {
			r.endRound()
		}
	}
}

// awaited returns the members that the open round still needs an answer from.
func (r *replica) awaited() []topology.NodeID {
	if !r.polling {
		return nil
	}
	named := r.namedMembers()
	for _, p := range r.peers {
		if p.report != nil {
			named = append(named, p.report.members...)
		}
	}
	clusterMap := r.node.Map()
	return slices.DeleteFunc(sortedSet(named), func(id topology.NodeID) bool {
		return id == r.node.self || clusterMap.Node(id).GetRemoved() || r.peer(id).report != nil
	})
}

func (r *replica) beginRound() {
	r.polling = true
	for _, p := range r.peers {
		p.report, p.nonce = nil, r.node.nonce()
	}
}

func (r *replica) tickPolls() {
	// The best log heard may since have been lost or overwritten, so ask again while it is ahead.
	if behind := !r.polled || r.log.last().less(r.floor); !behind {
		r.polling = false
	} else if !r.polling {
		r.beginRound()
	}
	awaited := r.awaited()
	if r.polling && len(awaited) == 0 {
		r.endRound()
	}
	for _, p := range r.peers {
		if p.stranger || slices.Contains(awaited, p.id) {
			r.poll(p)
		}
	}
}

func (r *replica) vouch() {
	if r.log != nil && r.polling && !r.incomplete() {
		r.logger.Warn("an operator vouched for this disk", "unanswered", r.awaited())
		r.endRound()
	}
}

func (r *replica) endRound() {
	var term uint64
	var floor position
	forgot := false
	for _, p := range r.peers {
		if a := p.report; a != nil {
			term, floor = max(term, a.term), later(floor, a.last)
			forgot = forgot || !r.holdsMatched(a)
		}
	}
	// Each round's floor is safe, and the lower one is easier to reach.
	if !r.polled || floor.less(r.floor) {
		r.floor = floor
	}
	r.polling = false
	if !r.polled {
		r.polled = true
		r.join(term, forgot)
	}
}

// holdsMatched reports whether the log surely has what a leader counts on. An entry
// of the leader's own term can only be the leader's.
func (r *replica) holdsMatched(a *report) bool {
	return a.matched <= r.commit || r.log.has(position{a.term, a.matched})
}

func (r *replica) join(heard uint64, forgot bool) {
	r.term, r.vote = max(r.term, heard), uint64(r.node.self)
	if forgot {
		// A leader never lowers what it has matched, so only a new term makes it look again.
		r.logger.Warn("this disk lacks entries that it had acknowledged; catching up from the other members")
		r.term++
	}
	r.write(r.record(nil), nil, nil)
	r.startRaft()
	if r.group().Members[0] == r.node.self {
		r.campaignAt = 0
	}
	r.publish()
}

// underFloor reports that a log may lack a committed entry, so that it must get no vote from here.
func (r *replica) underFloor(last position) bool { return last.less(later(r.floor, r.committed)) }

// incomplete reports that the replica is empty, or lacks an entry that it knows to be committed.
func (r *replica) incomplete() bool { return r.applied.index == 0 || r.log.last().less(r.committed) }
