package outbound

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/rootfence/rootfence/internal/base/readloop"
	"github.com/rootfence/rootfence/internal/wire/httphead"
	"github.com/rootfence/rootfence/internal/wire/onloop"
)

// A call that runs on an edge's loop sends a small request on a connection that the loop has adopted, and waits there
// however long the upstream thinks. An answer that is small and comes at once is read whole. For any other, the call
// leaves the loop with its connection, and reads on as every other call does.

const (
	// maxOnLoop is the largest answer that is read on a loop, with its head.
	maxOnLoop = 32 << 10
	// restWithin is how long an answer that has begun may take to end there.
	restWithin = 50 * time.Millisecond
)

// adopted is the part of a conn that concerns loops. While wire is set, only that loop's goroutine uses the conn.
type adopted struct {
	wire readloop.Wire
	pool *loopPool
	// call waits for the answer. It is nil while the connection is idle.
	call *onloop.Call
	// early is what the loop has read of an answer, and earlyErr what ended that.
	early    []byte
	earlyErr error
	// leaveLoop is releaseWire, which leaves in unsent what the kernel has not taken of the request.
	leaveLoop func()
	unsent    []byte
}

// afterLoop is a conn as the reader of its answers.
type afterLoop conn

func (c *afterLoop) Read(p []byte) (n int, err error) {
	switch {
	case len(c.early) > 0:
		n = copy(p, c.early)
		c.early = c.early[n:]
		return n, nil
	case c.earlyErr != nil:
		return 0, c.earlyErr
	}
	return c.stream.Read(p)
}

// loopPool has one loop's idle connections to one upstream, the most recently used last.
type loopPool struct {
	loop       readloop.Loop
	idle       []*conn
	isSweeping bool
	head       httphead.Head
	// arrived and body are used again for each answer.
	arrived [maxOnLoop]byte
	body    []byte
}

// connectFor is connect, for a call that may be on a loop.
func (u *Upstream) connectFor(ctx context.Context, call *onloop.Call) (*conn, error) {
	if !call.IsOnLoop() || ctx.Err() != nil {
		call.Leave()
		return u.connect(ctx)
	}
	found, ok := u.atLoops.Load(call.Loop())
	if !ok {
		found, _ = u.atLoops.LoadOrStore(call.Loop(), &loopPool{loop: call.Loop()})
	}
	pool := found.(*loopPool)
	if c := pool.take(); c != nil {
		return c, nil
	}
	return u.connectOnLoop(ctx, call, pool)
}

func (u *Upstream) connectOnLoop(ctx context.Context, call *onloop.Call, pool *loopPool) (c *conn, err error) {
	connected := make(chan struct{})
	go func() {
		defer call.Wake()
		defer close(connected)
		c, err = u.connect(ctx)
	}()
	if call.Await(connected); err != nil || !call.IsOnLoop() {
		return c, err
	}
	c.wire, c.pool = pool.loop.Wrap(c.socket.Conn), pool
	c.socket.Conn, c.leaveLoop = c.wire, c.releaseWire
	return c, c.wire.Adopt(c.noteReady)
}

func (p *loopPool) take() *conn {
	for len(p.idle) > 0 {
		c := p.idle[len(p.idle)-1]
		p.idle = slices.Delete(p.idle, len(p.idle)-1, len(p.idle))
		// The clock and the kernel are asked anew, since the process may have been paused.
		if c.earlyErr == nil && c.isFresh() && c.wire.IsQuiet() {
			return c
		}
		c.abort()
	}
	return nil
}

func (p *loopPool) keep(c *conn) {
	c.idleSince, p.idle = time.Now(), append(p.idle, c)
	p.sweepLater()
}

func (p *loopPool) sweepLater() {
	if !p.isSweeping && len(p.idle) > 0 {
		p.isSweeping = true
		time.AfterFunc(usualIdleTime/2, func() { p.loop.Post(p.sweep) })
	}
}

func (p *loopPool) sweep() {
	p.idle = slices.DeleteFunc(p.idle, func(c *conn) bool {
		isOld := !c.isFresh()
		if isOld {
			c.abort()
		}
		return isOld
	})
	p.isSweeping = false
	p.sweepLater()
}

var errUnasked = errors.New("the upstream sent bytes that nobody had asked for")

func (c *conn) noteReady() {
	switch c.gather(); {
	case len(c.early) == 0 && c.earlyErr == nil:
	case c.call != nil:
		c.call.Wake()
	default:
		c.earlyErr = errUnasked // The next request would take them for its answer.
		c.abort()
	}
}

// gather reads what has arrived, up to a little more than maxOnLoop.
func (c *conn) gather() {
	for c.earlyErr == nil && len(c.early) <= maxOnLoop {
		n, err := c.stream.Read(c.pool.arrived[:])
		if c.early = append(c.early, c.pool.arrived[:n]...); errors.Is(err, readloop.ErrDrained) {
			return
		}
		c.earlyErr = err
	}
}

// sendOnLoop sends a request on an adopted connection, and returns the head of its answer.
func (u *Upstream) sendOnLoop(ctx context.Context, call *onloop.Call, c *conn, text []byte) (*http.Response, error) {
	if _, err := c.stream.Write(text); err != nil {
		c.abort()
		return nil, err
	}
	c.wire.Send()
	c.call, call.BeforeLeaving = call, c.leaveLoop
	if c.awaitWhole(ctx, call) {
		h := &c.pool.head
		body := c.early[h.Size:]
		if h.Chunked {
			body = append(body[:0], c.pool.body...)
		}
		// The answer keeps that memory.
		c.call, call.BeforeLeaving, c.early = nil, nil, nil
		response := newWholeAnswer(h, body)
		// A 421 asks for the request on another connection.
		if c.earlyErr != nil || h.Status == http.StatusMisdirectedRequest {
			c.abort()
		} else {
			c.noteKeepAlive(response.Header)
			c.pool.keep(c)
		}
		return response, nil
	}
	call.Leave()
	b := u.newBody(ctx, c)
	var err error
	if len(c.unsent) > 0 {
		_, err = c.socket.Write(c.unsent)
	}
	c.unsent = nil
	b.wrote(err)
	response, err := c.readHead(nil)
	return response, b.becomeBodyOf(response, nil, err)
}

func (c *conn) releaseWire() {
	c.socket.Conn, c.unsent = c.wire.Release()
	c.wire, c.call = nil, nil
}

// awaitWhole reports that early has a whole usual answer and no more, and that the call is still on its loop.
func (c *conn) awaitWhole(ctx context.Context, call *onloop.Call) bool {
	var begun time.Time
	// An earlier wait may have taken the wake that followed the context's end.
	for ctx.Err() == nil {
		if call.Suspend(); !call.IsOnLoop() {
			return false
		}
		if c.gather(); len(c.early) == 0 && c.earlyErr == nil {
			continue
		}
		h := &c.pool.head
		state := h.ParseResponse(c.early)
		if state == httphead.Whole {
			if h.Length > maxOnLoop || slices.ContainsFunc(h.Fields, isEventStream) {
				return false
			}
			c.pool.body, state = h.AppendBody(c.pool.body[:0], c.early)
		}
		switch {
		case len(c.early) > maxOnLoop || c.wire.Unsent() > 0:
			return false
		case state != httphead.Partial || c.earlyErr != nil:
			return state == httphead.Whole
		case begun.IsZero():
			begun = time.Now()
			time.AfterFunc(restWithin, call.Wake)
		case time.Since(begun) >= restWithin:
			return false
		}
	}
	return false
}

func isEventStream(f httphead.Field) bool {
	return f.Is("content-type") && bytes.HasPrefix(f.Value, []byte("text/event-stream"))
}

// CurrentAtOnce is Current, but returns nil where that would wait, for a peer or for a disk.
// It has the credential file read in the background shortly before that is due.
func (k *Keeper) CurrentAtOnce() *Secrets {
	if !k.lockAtOnce() {
		return nil
	}
	defer k.mu.Unlock()
	if unread := time.Since(k.looked); k.path != "" && unread >= lookEvery*3/4 {
		if !k.isLooking {
			k.isLooking = true
			go k.lookEarly()
		}
		if unread >= lookEvery {
			return nil
		}
	}
	k.tellIfDue()
	if k.catchingUp != nil || k.noteIfDue() != nil || k.renewGrant(k.grant, k.current) != nil ||
		k.store != nil && k.saved != k.current {
		return nil
	}
	return k.use()
}

// lockAtOnce soon gives up, since whoever has the lock for long is at a disk.
func (k *Keeper) lockAtOnce() bool {
	const tries = 2000
	for range tries {
		if k.mu.TryLock() {
			return true
		}
	}
	return false
}

func (k *Keeper) lookEarly() {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.path != "" {
		k.look()
	}
	k.looked, k.isLooking = time.Now(), false
}
