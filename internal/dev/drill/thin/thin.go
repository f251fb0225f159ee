// Package thin plays thousands of separate callers. Each has one connection, and sends one call in each message.
//
// A caller has no goroutine or timer of its own. It never batches, retries or routes: it stays with the
// address that a load balancer would have given it, and leaves that address when a health check fails.
// Every call ends once. It is UNAVAILABLE only if none of its bytes left, and OUTCOME_UNKNOWN if no answer came.
package thin

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/pause"
)

// Protocol is what a caller speaks.
type Protocol uint8

// The protocols. An HTTP/1.1 caller has one call under way at a time, and one with frames any number.
const (
	// Frames are what the Go client speaks.
	Frames Protocol = iota + 1
	// JSON is Connect over HTTP/1.1, as the Python and TypeScript clients speak it.
	JSON
	// Proxied is HTTP/1.1 to an edge's proxy, with the service as the host's name.
	Proxied
)

// Call is a spawn or an effect. The pool uses it and its request until it has called Done.
type Call struct {
	Spawn  *apiv1.SpawnRequest
	Commit *apiv1.CommitRequest
	// Service is an effect's. Target is its path and query, at a proxy.
	Service, Target string
	Timeout         time.Duration
	// Done must not block.
	Done func(Answer, error)
	// The pool sets these: what its caller speaks, and how long it has waited for a free connection.
	Protocol Protocol
	Queued   time.Duration

	deadline time.Time
}

func (c *Call) leaveQueue() { c.Queued = c.Timeout - time.Until(c.deadline) }

// Answer is a spawn's carriers or an effect's receipt.
type Answer struct {
	Carriers []*apiv1.SpawnedCarrier
	Receipt  *apiv1.Receipt
}

// Backend is one address that callers connect to, and the URL of its health check.
type Backend struct{ URL, Health string }

// Config describes a pool.
type Config struct {
	// Backends all serve every call that the pool is given.
	Backends []Backend
	TLS      *tls.Config
	// Callers says how many speak each protocol.
	Callers map[Protocol]int
}

const (
	// callersPerLane keeps the lanes' locks quiet.
	callersPerLane = 256
	// callersPerReader leaves a reader time to spare when each caller makes 20 calls a second.
	callersPerReader = 1024
	// sweepEvery is how late a timeout can be.
	sweepEvery = 50 * time.Millisecond
)

// Pool is callers that take the calls evenly. It is safe for concurrent use.
type Pool struct {
	ctx      context.Context
	stop     context.CancelFunc
	running  sync.WaitGroup
	balancer *balancer
	lanes    []*lane
	callers  []*caller
	// laneOf has each caller's, as an index that stays in the processor's cache.
	laneOf  []uint16
	readers []*reader
}

// Open returns a pool whose callers begin to connect. Close it.
func Open(ctx context.Context, config Config) (*Pool, error) {
	b, err := newBalancer(config.Backends, config.TLS)
	if err != nil {
		return nil, err
	}
	p := &Pool{balancer: b}
	p.ctx, p.stop = context.WithCancel(ctx)
	for protocol, count := range config.Callers {
		lanes := make([]*lane, (count+callersPerLane-1)/callersPerLane)
		for i := range lanes {
			lanes[i] = &lane{protocol: protocol}
		}
		for i := range count {
			p.callers = append(p.callers, &caller{pool: p, protocol: protocol, lane: lanes[i%len(lanes)]})
			p.laneOf = append(p.laneOf, uint16(len(p.lanes)+i%len(lanes)))
		}
		p.lanes = append(p.lanes, lanes...)
	}
	for range min((len(p.callers)+callersPerReader-1)/callersPerReader, (runtime.GOMAXPROCS(0)+1)/2) {
		r, err := newReader()
		if err != nil {
			p.Close()
			return nil, err
		}
		p.readers = append(p.readers, r)
	}
	p.running.Add(len(p.callers))
	for i, c := range p.callers {
		c.reader = p.readers[i%len(p.readers)]
		go c.open()
	}
	for _, backend := range b.backends {
		p.running.Go(func() { backend.watch(p.ctx) })
	}
	p.running.Go(p.sweep)
	return p, nil
}

// Send has a caller make the call. If that caller's whole lane is busy or disconnected, the call waits its turn.
func (p *Pool) Send(call *Call) {
	call.deadline = time.Now().Add(call.Timeout)
	l := p.lanes[p.laneOf[rand.IntN(len(p.laneOf))]]
	call.Protocol = l.protocol
	l.submit(call)
}

// Waited returns how many calls have found no caller free.
func (p *Pool) Waited() (calls int64) {
	for _, l := range p.lanes {
		calls += l.waited.Load()
	}
	return calls
}

// Disconnect breaks every connection at once. The callers connect again by themselves.
func (p *Pool) Disconnect() {
	for _, c := range p.callers {
		if link := c.link.Load(); link != nil {
			link.drop()
		}
	}
}

// AwaitConnected returns once every caller has been seen with a connection.
func (p *Pool) AwaitConnected(ctx context.Context) error {
	for i, c := range p.callers {
		for link := c.link.Load(); link == nil || link.dropped.Load(); link = c.link.Load() {
			if !pause.For(ctx, 10*time.Millisecond) {
				return fmt.Errorf("caller %d of %d has no connection (%s): %w",
					i+1, len(p.callers), p.balancer.lastFailure(), ctx.Err())
			}
		}
	}
	return nil
}

func (p *Pool) sweep() {
	for running := true; running; {
		running = pause.For(p.ctx, sweepEvery)
		now := time.Now()
		for _, l := range p.lanes {
			l.expire(now, !running)
		}
		for _, c := range p.callers {
			if link := c.link.Load(); link != nil {
				link.expire(now)
			}
		}
	}
}

// Close ends every call and connection.
func (p *Pool) Close() {
	p.stop()
	p.running.Wait()
	for _, r := range p.readers {
		r.close()
	}
	p.readers = nil
}
