package host

import (
	"context"
	"sync"
	"time"

	"github.com/rootfence/rootfence/internal/replica"
)

const (
	maxUrgent = 1 << 15
	maxNormal = 1 << 13
	// normalPerRound bounds how long an urgent event or a heartbeat waits behind a backlog.
	normalPerRound = 256
	// maxSleep keeps the arithmetic of an actor that never wants to wake within range.
	maxSleep = time.Hour
)

// mailbox is one actor's queues.
type mailbox struct {
	signal chan struct{}

	mu sync.Mutex
	// prompt has every event that is not Normal, and urgent counts those of them that may be refused.
	prompt, normal []func()
	urgent         int
	// asleep saves a Post the signal while the actor will look at the queues anyway.
	asleep bool
}

func newMailbox() *mailbox { return &mailbox{signal: make(chan struct{}, 1)} }

func (m *mailbox) Post(priority replica.Priority, event func()) bool {
	m.mu.Lock()
	switch {
	case priority == replica.Normal && len(m.normal) >= maxNormal, priority == replica.Urgent && m.urgent >= maxUrgent:
		m.mu.Unlock()
		return false
	case priority == replica.Normal:
		m.normal = append(m.normal, event)
	case priority == replica.Urgent:
		m.urgent++
		fallthrough
	default:
		m.prompt = append(m.prompt, event)
	}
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

// take returns the events of one round, and reuses the slice of the last.
func (m *mailbox) take(spent []func()) []func() {
	clear(spent)
	m.mu.Lock()
	defer m.mu.Unlock()
	n := min(len(m.normal), normalPerRound)
	events := append(m.prompt, m.normal[:n]...)
	clear(m.normal[:n])
	if n == len(m.normal) {
		m.normal = m.normal[:0]
	} else {
		m.normal = m.normal[n:]
	}
	m.prompt, m.urgent, m.asleep = spent[:0], 0, false
	return events
}

// idle reports that nothing waits, and then the next Post signals.
func (m *mailbox) idle() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.asleep = len(m.prompt) == 0 && len(m.normal) == 0
	return m.asleep
}

// run is the actor's goroutine. The timer and the context use the one signal, which is cheaper than a select.
func (m *mailbox) run(ctx context.Context, now, step func() replica.Instant) {
	timer := time.AfterFunc(maxSleep, m.wake)
	defer timer.Stop()
	defer context.AfterFunc(ctx, m.wake)()
	var events []func()
	for ctx.Err() == nil {
		events = m.take(events)
		for _, event := range events {
			event()
		}
		wake := step()
		if !m.idle() {
			continue
		}
		if sleep := wake - now(); sleep > 0 {
			timer.Reset(min(sleep, maxSleep))
			<-m.signal
		}
	}
}
