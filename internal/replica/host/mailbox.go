package host

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/internal/replica"
)

// The queues of a mailbox, in the order in which a round serves them.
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
}

// timePerRound is how long a round goes on with each queue. It runs at least one event of each, which
// is that class's floor, and all of the first, since nothing may keep a replica from its heartbeats.
var timePerRound = [queueCount]time.Duration{
	urgentQueue: 2 * time.Millisecond, normalQueue: 2 * time.Millisecond, backgroundQueue: 500 * time.Microsecond,
}

// maxSleep keeps the arithmetic of an actor that never wants to wake within range.
const maxSleep = time.Hour

// mailbox is one actor's queues.
type mailbox struct {
	signal chan struct{}
	// busy is the nanoseconds that the actor has spent awake.
	busy atomic.Int64

	mu     sync.Mutex
	posted [queueCount][]func()
	// waiting counts the posted events, and those that the actor has taken and not run.
	waiting [queueCount]int
	// asleep saves a Post the signal while the actor will look at the queues anyway.
	asleep bool

	// taken belongs to the actor.
	taken [queueCount][]func()
}

func newMailbox() *mailbox { return &mailbox{signal: make(chan struct{}, 1)} }

func (m *mailbox) Post(priority replica.Priority, event func()) bool {
	to := queueOf[priority]
	m.mu.Lock()
	if to.limit > 0 && m.waiting[to.queue] >= to.limit {
		m.mu.Unlock()
		return false
	}
	m.posted[to.queue] = append(m.posted[to.queue], event)
	m.waiting[to.queue]++
	wake := m.asleep && priority != replica.Quiet
	m.asleep = m.asleep && !wake
	m.mu.Unlock()
	if wake {
		m.wake()
	}
	return true
}

func (m *mailbox) wake() {
	select {
	case m.signal <- struct{}{}:
	default:
	}
}

func (m *mailbox) take() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.asleep = false
	for queue, posted := range m.posted {
		m.taken[queue] = append(m.taken[queue], posted...)
		clear(posted)
		m.posted[queue] = posted[:0]
	}
}

// round runs some of the events of each queue.
func (m *mailbox) round(now func() replica.Instant) {
	m.take()
	for queue, events := range m.taken {
		if len(events) == 0 {
			continue
		}
		ran, end := 0, now()+timePerRound[queue]
		for ran == 0 || ran < len(events) && (queue == ownQueue || now() < end) {
			events[ran]()
			ran++
		}
		clear(events[:ran])
		if ran == len(events) {
			m.taken[queue] = events[:0]
		} else {
			m.taken[queue] = events[ran:]
		}
	}
}

// idle reports that nothing waits, and then the next Post signals.
func (m *mailbox) idle() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.asleep = true
	for queue := range queueCount {
		m.waiting[queue] = len(m.posted[queue]) + len(m.taken[queue])
		m.asleep = m.asleep && m.waiting[queue] == 0
	}
	return m.asleep
}

// run is the actor's goroutine. The timer and the context use the one signal, which is cheaper than a select.
func (m *mailbox) run(ctx context.Context, now, step func() replica.Instant) {
	timer := time.AfterFunc(maxSleep, m.wake)
	defer timer.Stop()
	defer context.AfterFunc(ctx, m.wake)()
	for ctx.Err() == nil {
		began := now()
		m.round(now)
		wake := step()
		ended := now()
		m.busy.Add(int64(ended - began))
		if !m.idle() {
			continue
		}
		if sleep := wake - ended; sleep > 0 {
			timer.Reset(min(sleep, maxSleep))
			<-m.signal
		}
	}
}
