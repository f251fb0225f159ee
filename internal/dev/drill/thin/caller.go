package thin

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/internal/base/backoff"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/base/warm"
	"github.com/rootfence/rootfence/reason"
)

const (
	connectTimeout = 10 * time.Second
	smallBuffer    = 2 << 10
)

// wire is one protocol on one connection.
type wire interface {
	// greet does whatever comes before the first call.
	greet() error
	// encode appends the bytes of a call. It fails if the connection cannot take the call.
	encode(to []byte, id uint64, call *Call) ([]byte, error)
	// take ends the call that the first message answers. It returns the message's length, or 0 if it is not whole.
	take(received []byte) (used int, err error)
}

// caller keeps one connection open.
type caller struct {
	pool     *Pool
	lane     *lane
	reader   *reader
	protocol Protocol
	link     atomic.Pointer[link]
}

// open returns once the caller has a connection, or the pool has stopped. It runs again when that connection ends.
func (c *caller) open() {
	ctx := c.pool.ctx
	for failures := 1; ctx.Err() == nil; failures++ {
		l, err := c.connect(ctx)
		if err != nil {
			c.pool.balancer.failure.Store(&err)
			pause.For(ctx, backoff.DelayAfterOverload(failures))
			continue
		}
		keep := context.AfterFunc(ctx, l.drop)
		l.ended = func() {
			keep()
			go c.open()
		}
		c.link.Store(l)
		c.reader.watch(l)
		c.lane.offer(l)
		return
	}
	c.pool.running.Done()
}

func (c *caller) connect(ctx context.Context) (*link, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	l := &link{lane: c.lane, backend: c.pool.balancer.next(), multiplexed: c.protocol == Frames}
	var err error
	if l.socket, l.conn, err = l.backend.dial(ctx); err != nil {
		return nil, err
	}
	if l.multiplexed {
		l.wire = &frames{link: l}
	} else {
		l.wire = &web{link: l, protocol: c.protocol}
	}
	keep := context.AfterFunc(ctx, l.drop)
	err = l.wire.greet()
	if !keep() || err != nil {
		l.drop()
		return nil, errors.Join(err, ctx.Err())
	}
	l.pending = l.fewPending[:0]
	l.toRead.Add(l, l.wire, l.lane)
	l.toRead.AddConn(l.conn, warm.Reading)
	l.toWrite.Add(l, l.wire)
	l.toWrite.AddConn(l.conn, warm.Writing)
	return l, nil
}

// link is one connection, and the calls that are under way on it.
type link struct {
	toRead, toWrite warm.Set

	lane    *lane
	backend *backend
	wire    wire
	socket  *socket
	// conn is the socket, or TLS over it.
	conn        net.Conn
	multiplexed bool
	// leaving says that it takes no more calls.
	dropped, leaving atomic.Bool
	ended            func()
	// partial is the start of a message. It belongs to the reader.
	partial []byte

	// writing is held from a call's encoding until its bytes have left.
	writing sync.Mutex
	lastID  uint64

	mu         sync.Mutex
	pending    []pendingCall
	fewPending [2]pendingCall
}

// buffers are shared, since a link's own would have left the processor's cache by its next call.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

type pendingCall struct {
	id   uint64
	call *Call
}

func (l *link) isOpen() bool { return !l.dropped.Load() && !l.leaving.Load() }

// send returns false if the call is still the sender's, with none of it sent.
// A write that the peer does not take blocks until the call's timeout drops the connection.
func (l *link) send(call *Call) bool {
	l.writing.Lock()
	defer l.writing.Unlock()
	l.lastID++
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	var err error
	if *buffer, err = l.wire.encode((*buffer)[:0], l.lastID, call); err != nil {
		l.drop()
	}
	l.mu.Lock()
	open := l.isOpen()
	if open {
		l.pending = append(l.pending, pendingCall{l.lastID, call})
	}
	l.mu.Unlock()
	if open {
		if _, err := l.conn.Write(*buffer); err != nil {
			l.drop()
		}
	}
	return open
}

// receive takes answers until a read fails, or would have to wait.
func (l *link) receive(buffer []byte) error {
	for {
		n, failure := l.conn.Read(buffer)
		rest := buffer[:n]
		if len(l.partial) > 0 {
			rest = append(l.partial, rest...)
		}
		for n > 0 && len(rest) > 0 {
			var err error
			if n, err = l.wire.take(rest); err != nil {
				return err
			}
			rest = rest[n:]
		}
		if l.partial = append(l.partial[:0], rest...); failure != nil {
			return failure
		}
	}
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

// drop breaks the connection. The reader then ends its calls.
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
	l.ended()
}
