package sinkapi

import (
	"math"
	"sync"
	"time"
)

// musterWait bounds the wait for stragglers, such as effects whose upstream is slow.
const musterWait = time.Millisecond

// muster keeps together the goroutines that took their last step together.
//
// Each effect of a batch has its own goroutine. Left alone, the first to run would
// send the next message by itself, and one batch would become a dozen at each step.
// The count is only a hint: a wrong one costs at most musterWait.
type muster struct {
	mu  sync.Mutex
	due int
	// complete is closed when nobody is due. It is nil while nobody waits.
	complete chan struct{}
}

// expect announces goroutines that are about to arrive.
func (m *muster) expect(n int) {
	m.mu.Lock()
	m.due += n
	m.mu.Unlock()
}

// arrive counts goroutines in, whether or not they were announced.
func (m *muster) arrive(n int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.due = max(m.due-n, 0); m.due == 0 && m.complete != nil {
		close(m.complete)
		m.complete = nil
	}
}

// Wait returns once nobody is due, and reports whether anybody was.
func (m *muster) Wait() bool {
	m.mu.Lock()
	if m.due > 0 && m.complete == nil {
		m.complete = make(chan struct{})
	}
	complete := m.complete
	m.mu.Unlock()
	if complete == nil {
		return false
	}
	timer := time.AfterFunc(musterWait, func() { m.arrive(math.MaxInt) })
	<-complete
	timer.Stop()
	return true
}
