package host

import (
	"context"
	"math/rand/v2"
	"runtime/pprof"
	"sync"
	"time"

	"github.com/rootfence/rootfence/internal/replica"
)

// shell is the real replica.Shell.
type shell struct {
	replica.Network
	clock
	failed chan error
	// mailboxes has each actor's *mailbox, by its name.
	mailboxes sync.Map

	// starting orders new goroutines against stop.
	starting sync.Mutex
	running  sync.WaitGroup
	stopped  context.Context
	halt     context.CancelFunc
}

func newShell(network replica.Network) *shell {
	s := &shell{Network: network, failed: make(chan error, 1)}
	s.stopped, s.halt = context.WithCancel(context.Background())
	return s
}

func (*shell) WallTime() time.Time { return time.Now() }

// Random is seeded by the operating system at each start.
func (*shell) Random() uint64 { return rand.Uint64() }

func (s *shell) Spawn(name string, step func() replica.Instant) replica.Mailbox {
	m := newMailbox()
	s.mailboxes.Store(name, m)
	s.Background(func() {
		pprof.Do(s.stopped, pprof.Labels("actor", name), func(ctx context.Context) { m.run(ctx, s.Now, step) })
	})
	return m
}

func (s *shell) Background(job func()) {
	s.starting.Lock()
	defer s.starting.Unlock()
	if s.stopped.Err() == nil {
		s.running.Go(job)
	}
}

func (s *shell) Compute(job func()) { s.Background(job) }

func (s *shell) Fail(err error) {
	s.halt()
	select {
	case s.failed <- err:
	default:
	}
}

// stop ends the actors and waits for them and for the jobs.
func (s *shell) stop() {
	s.starting.Lock()
	s.halt()
	s.starting.Unlock()
	s.running.Wait()
}
