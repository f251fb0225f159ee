package sinkapi

import (
	"slices"
	"sync"
	"time"

	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/intake"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// callsPerBatch is the number at which a batch waits for no more.
const callsPerBatch = 512

// platform keeps one batch open until the node's next round, which its leaders would wait for anyway. The calls of all
// connections then share one request to each partition, one start at each upstream, and one write to each connection.
// See journal/one-request-for-each-round.md.
//
// Invariants:
//   - No call waits past the first round that begins after it has joined.
//   - A convoy applies the service's patterns once, so no call joins a batch that began under other settings.
type platform struct {
	server *Server

	mu sync.Mutex
	// open may be nil. It began when the node had these settings.
	open     *ticketBatch
	settings *topology.Map
	leased   bool
	// usualCalls is the room for the next batch, and spared counts the arrivals that did not begin one.
	usualCalls, spared int
	// enlisted says that the next round sends the open batch.
	enlisted bool
}

// ticketBatch is a batch whose answers go to tickets. A call's id is its ticket's place, from 1.
type ticketBatch struct {
	batch
	outbox  outbox
	answers answerRoom
	tickets []intake.Ticket
	// callers has each of theirs once.
	callers []intake.Caller
}

func (s *Server) newBatch(calls int) *ticketBatch {
	b := &ticketBatch{tickets: make([]intake.Ticket, 0, calls)}
	b.batch = batch{server: s, out: &b.outbox, room: &b.answers}
	b.outbox.Sent = b.answers.release
	return b
}

func (b *ticketBatch) join(calls []checkedCall, tickets []intake.Ticket, arrived time.Time) {
	for i := range calls {
		calls[i].id = uint64(len(b.tickets) + i + 1)
	}
	if len(tickets) > 0 && !slices.Contains(b.callers, tickets[0].Caller) {
		b.callers = append(b.callers, tickets[0].Caller)
	}
	b.tickets, b.arrived = append(b.tickets, tickets...), arrived
	b.take(calls)
}

// depart never blocks. Nothing joins the batch afterwards.
func (b *ticketBatch) depart() {
	b.send()
	s := b.server
	relay.Answer(s.couriers, s.config.Caller, s.config.Self, b.tickets, len(b.callers), b.out)
}

// isFull also bounds the callers, since one goroutine writes to them all.
func (b *ticketBatch) isFull() bool {
	return len(b.tickets) >= callsPerBatch || len(b.callers) >= relay.CallersPerCourier
}

// join sends at once the calls that should not wait for the round, and keeps the others.
func (p *platform) join(calls []checkedCall, tickets []intake.Ticket, arrived time.Time) {
	settings, leased := p.server.config.Leased()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.open != nil && (settings != p.settings || leased != p.leased) {
		p.takeOpen().depart()
	}
	if p.open == nil {
		p.open, p.settings, p.leased = p.server.newBatch(max(p.usualCalls, len(calls))), settings, leased
	} else {
		p.spared++
	}
	b := p.open
	b.join(calls, tickets, arrived)
	switch b.sendImpatient(); {
	case b.isEmpty() || b.isFull():
		p.takeOpen().depart()
	case !p.enlisted:
		p.enlisted = true
		p.server.config.BeforeRound(p.prelude)
	}
}

func (p *platform) sendImpatient() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.open != nil {
		p.open.sendImpatient()
	}
}

// takeOpen needs the lock.
func (p *platform) takeOpen() (b *ticketBatch) {
	if b, p.open = p.open, nil; b != nil {
		p.usualCalls = int(roomFor(len(b.tickets)))
	}
	return b
}

func (p *platform) prelude() (spared int) {
	p.mu.Lock()
	b := p.takeOpen()
	spared, p.spared, p.enlisted = p.spared, 0, false
	p.mu.Unlock()
	if b != nil {
		b.depart()
	}
	return spared
}

// roomFor returns how many items to expect after a list that had n.
func roomFor(n int) int32 { return int32(min(n+n/4, callsPerBatch)) }

// mayWait reports that calls of the class would only wait for this node's next round at the partition's leader.
func (s *Server) mayWait(partition *topology.Group, c class) bool {
	return s.config.BeforeRound != nil && !c.Background && s.config.Caller.LeaderOf(partition.ID) == s.config.Self
}
