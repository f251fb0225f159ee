package thin

import (
	"bufio"
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/internal/base/backoff"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/reason"
)

const connectTimeout = 10 * time.Second

// wire is one protocol on one connection.
type wire interface {
	// greet does whatever comes before the first call.
	greet() error
	// encode appends the bytes of a call. It fails if the connection cannot take the call.
	encode(to []byte, id uint64, call *Call) ([]byte, error)
	// receive reads until the connection fails, and gives each answer to the link.
	receive() error
}

// caller keeps one connection open.
type caller struct {
	pool     *Pool
	lane     *lane
	protocol Protocol
	link     atomic.Pointer[link]
}

func (c *caller) run() {
	ctx := c.pool.ctx
	for failures := 0; ctx.Err() == nil; failures++ {
		l, err := c.connect(ctx)
		if err != nil {
			c.pool.balancer.failure.Store(&err)
			pause.For(ctx, backoff.DelayAfterOverload(failures+1))
			continue
		}
		failures = -1
		keep := context.AfterFunc(ctx, l.drop)
		c.link.Store(l)
		c.lane.offer(l)
		l.end(l.wire.receive())
		keep()
	}
}

func (c *caller) connect(ctx context.Context) (*link, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	l := &link{lane: c.lane, backend: c.pool.balancer.next()}
	l.multiplexed = c.protocol == SinkStream || c.protocol == SpawnStream
	var err error
	if l.socket, l.conn, err = l.backend.dial(ctx, l.multiplexed); err != nil {
		return nil, err
	}
	l.reader = bufio.NewReader(l.conn)
	if l.multiplexed {
		l.wire = newStream(l, c.protocol)
	} else {
		l.wire = &web{link: l, protocol: c.protocol}
	}
	keep := context.AfterFunc(ctx, l.drop)
	err = l.wire.greet()
	if !keep() || err != nil {
		l.drop()
		return nil, errors.Join(err, ctx.Err())
	}
	return l, nil
}

// link is one connection, and the calls that are under way on it.
type link struct {
	lane    *lane
	backend *backend
	wire    wire
	// conn is the socket, or TLS over it.
	socket, conn net.Conn
	reader       *bufio.Reader
	multiplexed  bool
	dropped      atomic.Bool

	// writing is held from a call's encoding until its bytes have left.
	writing sync.Mutex
	buffer  []byte
	lastID  uint64

	mu      sync.Mutex
	pending []pendingCall
}

type pendingCall struct {
	id   uint64
	call *Call
}

// send returns false if the call is still the sender's, with none of it sent.
// A write that the peer does not take blocks until the call's timeout drops the connection.
func (l *link) send(call *Call) bool {
	l.writing.Lock()
	defer l.writing.Unlock()
	l.lastID++
	var err error
	if l.buffer, err = l.wire.encode(l.buffer[:0], l.lastID, call); err != nil {
		l.drop()
	}
	l.mu.Lock()
	open := !l.dropped.Load()
	if open {
		l.pending = append(l.pending, pendingCall{l.lastID, call})
	}
	l.mu.Unlock()
	if open {
		if _, err := l.conn.Write(l.buffer); err != nil {
			l.drop()
		}
	}
	return open
}

// claim returns the call that an answer is for, or nil if that has ended. HTTP/1.1 has no ids.
func (l *link) claim(id uint64) *Call {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, p := range l.pending {
		if p.id == id || !l.multiplexed {
			l.pending = slices.Delete(l.pending, i, i+1)
			return p.call
		}
	}
	return nil
}

var errTimeout = reason.OutcomeUnknown.Errorf("no answer came in time")

// expire ends the calls whose time is up. A stream outlives such a call, unless a write is stuck.
func (l *link) expire(now time.Time) {
	if l.backend.dead.Load() {
		l.drop()
	}
	var expired []*Call
	l.mu.Lock()
	l.pending = slices.DeleteFunc(l.pending, func(p pendingCall) bool {
		over := now.After(p.call.deadline)
		if over {
			expired = append(expired, p.call)
		}
		return over
	})
	l.mu.Unlock()
	if len(expired) == 0 {
		return
	}
	if l.multiplexed && l.writing.TryLock() {
		l.writing.Unlock()
	} else {
		l.drop()
	}
	for _, call := range expired {
		call.Done(Answer{}, errTimeout)
	}
}

// drop breaks the connection. The caller's goroutine then ends its calls.
func (l *link) drop() {
	if !l.dropped.Swap(true) {
		l.socket.Close()
	}
}

func (l *link) end(cause error) {
	l.drop()
	l.mu.Lock()
	lost := l.pending
	l.pending = nil
	l.mu.Unlock()
	for _, p := range lost {
		p.call.Done(Answer{}, reason.OutcomeUnknown.Errorf("the connection broke: %v", cause))
	}
}
