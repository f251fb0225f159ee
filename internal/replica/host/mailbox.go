package host

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/internal/replica"
)

// The queues of a mailbox, in the order in which a turn serves them.
const (
	ownQueue = iota
	urgentQueue
	normalQueue
	backgroundQueue
	queueCount
)

// queueOf has each priority's queue, and how long that may be for an event to be taken. Zero is no bound.
var queueOf = [...]struct{ queue, limit int }{
	replica.Internal:   {ownQueue, 0},
	replica.Quiet:      {ownQueue, 0},
	replica.Consensus:  {ownQueue, 1 << 15},
	replica.Urgent:     {urgentQueue, 1 << 15},
	replica.Normal:     {normalQueue, 1 << 13},
	replica.Background: {backgroundQueue, 1 << 13},
	replica.Gathered:   {normalQueue, 1 << 13},

	replica.GatheredUrgent: {urgentQueue, 1 << 15},
}

// timePerTurn is how long a turn goes on with each queue. It runs at least one event of each, which
// is that class's floor, and all of the first, since nothing may keep a replica from its heartbeats.
var timePerTurn = [queueCount]time.Duration{
	ownQueue:    maxSleep,
	urgentQueue: 2 * time.Millisecond, normalQueue: 2 * time.Millisecond, backgroundQueue: 500 * time.Microsecond,
}

// mailbox is one actor: its queues, and its place among the node's runners.
type mailbox struct {
	runners *runners
	step    func() replica.Instant
	// labels name the actor in profiles.
	labels context.Context
	// busy is the nanoseconds that its turns have taken.
	busy atomic.Int64

	// The runners' mutex guards these.
	posted [queueCount][]func()
	// waiting counts the posted events, and those that the actor has taken and not run.
	waiting [queueCount]int
	// scheduled says that a turn is queued or under way, and again that another must follow it.
	scheduled, again bool
	wakeAt           replica.Instant
	// usualTurn is a moving average.
	usualTurn time.Duration
	// gathering says that it waits for the next round, and called that the round has begun.
	gathering, called bool

	// These belong to the turn.
	taken    [queueCount][]func()
	inRound  bool
	lastStep time.Duration
}

func (m *mailbox) Post(priority replica.Priority, event func()) bool {
	to, r := queueOf[priority], m.runners
	r.mu.Lock()
	defer r.mu.Unlock()
	if to.limit > 0 && m.waiting[to.queue] >= to.limit {
		return false
	}
	m.posted[to.queue] = append(m.posted[to.queue], event)
	m.waiting[to.queue]++
	switch priority {
	case replica.Quiet:
	case replica.Gathered, replica.GatheredUrgent:
		r.gather(m)
	default:
		r.schedule(m)
		r.summon(r.now())
	}
	return true
}

func (m *mailbox) Round() bool {
	if m.inRound {
		return true
	}
	m.runners.mu.Lock()
	defer m.runners.mu.Unlock()
	if !m.gathering && !m.called {
		m.runners.gather(m)
	}
	return false
}

// begin takes the events for a turn. It needs the runners' mutex.
func (m *mailbox) begin() {
	m.again, m.inRound, m.called, m.wakeAt = false, m.called, false, replica.Never
	for queue, posted := range m.posted {
		m.taken[queue] = append(m.taken[queue], posted...)
		clear(posted)
		m.posted[queue] = posted[:0]
	}
}

// turn runs some of the events of each queue, and then the step.
func (m *mailbox) turn(began replica.Instant, now func() replica.Instant) (wake, ended replica.Instant) {
	at := began
	for queue, events := range m.taken {
		if len(events) == 0 {
			continue
		}
		// Long steps would otherwise leave the queues a tiny share of the time.
		ran, end := 0, at+max(timePerTurn[queue], m.lastStep)
		for ; ran < len(events) && at < end; ran++ {
			if events[ran](); queue != ownQueue || ran == len(events)-1 {
				at = now()
			}
		}
		clear(events[:ran])
		if ran == len(events) {
			m.taken[queue] = events[:0]
		} else {
			m.taken[queue] = events[ran:]
		}
	}
	wake, ended = m.step(), now()
	m.lastStep = ended - at
	return wake, ended
}

// end reports whether the actor needs another turn at once. It needs the runners' mutex.
func (m *mailbox) end(took time.Duration) (more bool) {
	m.busy.Add(int64(took))
	m.scheduled, m.usualTurn = false, average(m.usualTurn, took)
	for queue := range queueCount {
		m.waiting[queue] = len(m.posted[queue]) + len(m.taken[queue])
		more = more || len(m.taken[queue]) > 0
	}
	return more || m.again
}

// average follows the durations that it is given, and counts a stall for no more than is worth sharing.
func average(usual, latest time.Duration) time.Duration {
	const weight = 8
	return usual + (min(latest, 2*workPerRunner)-usual)/weight
}
