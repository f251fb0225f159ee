package host

import (
	"context"
	"math/rand/v2"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/internal/replica"
)

const maxIdleWorkers = 4

// shell is the real replica.Shell.
type shell struct {
	replica.Network
	clock
	failed chan error
	// mailboxes has each actor's *mailbox, by its name.
	mailboxes sync.Map

	// jobs reaches the workers that are idle.
	jobs chan func()
	idle atomic.Int32

	// starting orders new goroutines against stop.
	starting sync.Mutex
	running  sync.WaitGroup
	stopped  context.Context
	halt     context.CancelFunc
}

func newShell(network replica.Network) *shell {
	s := &shell{Network: network, failed: make(chan error, 1), jobs: make(chan func())}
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

// Compute hands the job to a goroutine that has run one before, if one is idle. Its stack has grown already.
func (s *shell) Compute(job func()) {
	select {
	case s.jobs <- job:
	default:
		s.Background(func() { s.work(job) })
	}
}

func (s *shell) work(job func()) {
	for {
		job()
		if s.idle.Add(1) > maxIdleWorkers {
			s.idle.Add(-1)
			return
		}
		select {
		case job = <-s.jobs:
			s.idle.Add(-1)
		case <-s.stopped.Done():
			return
		}
	}
}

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
