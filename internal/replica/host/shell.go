package host

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// Network carries frames between nodes, as replica.Network says.
// Its methods never block, and are safe for concurrent use.
type Network interface {
	// Queue takes ownership of a frame, which need not leave before the next Flush.
	Queue(to topology.NodeID, lane replica.Lane, frame []byte)
	Flush()
}

// shell is the real replica.Shell.
type shell struct {
	clock
	runners *runners
	failed  chan error
	// mailboxes has each actor's *mailbox, by its name.
	mailboxes sync.Map

	// starting orders new goroutines against stop.
	starting sync.Mutex
	running  sync.WaitGroup
	stopped  context.Context
	halt     context.CancelFunc
}

func newShell(network Network) *shell {
	s := &shell{failed: make(chan error, 1)}
	s.stopped, s.halt = context.WithCancel(context.Background())
	s.runners = newRunners(s.stopped, s.Now, network, s.Background)
	return s
}

func (s *shell) Send(to topology.NodeID, lane replica.Lane, frame []byte) {
	s.runners.network.Queue(to, lane, frame)
	s.runners.hold(nil)
}

func (s *shell) Later(reply func()) { s.runners.hold(reply) }
func (s *shell) Block(wait func())  { s.runners.block(wait) }
func (s *shell) Compute(job func()) { s.runners.compute(job) }

func (*shell) WallTime() time.Time { return time.Now() }

// Random is seeded by the operating system at each start.
func (*shell) Random() uint64 { return rand.Uint64() }

func (s *shell) Spawn(name string, step func() replica.Instant) replica.Mailbox {
	m := s.runners.spawn(name, step)
	s.mailboxes.Store(name, m)
	return m
}

func (s *shell) Background(job func()) {
	s.starting.Lock()
	defer s.starting.Unlock()
	if s.stopped.Err() == nil {
		s.running.Go(job)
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
