package rpcserver

import (
	"cmp"
	"context"
	"net"
	"sync"
	"time"

	"github.com/rootfence/rootfence/internal/base/connlimit"
	"github.com/rootfence/rootfence/internal/base/readloop"
	"github.com/rootfence/rootfence/internal/base/warm"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/internal/wire/intake"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/reason"
)

const (
	// A connection is not read while it has more than maxUnsent bytes that its caller has not taken.
	maxUnsent = 4 << 20
	// frameTimeout is how long a caller may take to send a whole frame, or to take a part of one.
	frameTimeout = 30 * time.Second
	// A body of up to smallBody bytes is read at once. A larger one gets memory, and counts, as it arrives.
	smallBody = 16 << 10
	// closingTimeout is how long a caller gets to read the last frames. To close sooner could reset the connection.
	closingTimeout = time.Second
	// crossingTime is how long calls are still served after an invitation to leave.
	crossingTime = time.Second
)

var (
	errIdle = reason.Unavailable.Errorf("the connection has been idle; open another")
	errOld  = reason.Unavailable.Errorf("the connection has reached its age; open another")
)

// frameConn is a connection that speaks frames. It has one goroutine, which reads, or lends the socket to a loop.
// Whoever has an answer writes it, which never blocks. It is an intake.Caller.
type frameConn struct {
	writing warm.Set
	server  *Server
	conn    net.Conn
	limited *connlimit.Conn
	// life ends when the caller has gone.
	life   context.Context
	hangUp context.CancelFunc

	// These belong to the reader.
	header [framing.HeaderSize]byte
	key    string
	// unread is what a loop has read, and left to the goroutine.
	unread []byte
	streak streak

	mu  sync.Mutex
	out outbox
	// open counts the unanswered calls of every kind. calls has those that came in Call frames.
	open  int
	calls map[uint32]*frameCall
	// leaving is why the caller was told to go away.
	// quiet counts the server's sweeps since a frame began or a call ended.
	leaving error
	// isInvited says that it has been told, while its calls are still served.
	isInvited bool
	quiet     int
	midFrame  bool
	closing   sync.Once
}

// arrival is the memory for one frame. A connection has none while it waits for a header.
type arrival struct {
	body  []byte
	batch intake.Batch
}

var spareArrivals = sync.Pool{New: func() any { return new(arrival) }}

func (c *frameConn) run() {
	defer c.conn.Close()
	defer c.hangUp()
	// Only a loop knows how long calls wait, and thousands of goroutines would leave it no time.
	c.limited.Lend(readloop.Pipelined, c.takeArrived)
	for c.readFull(c.header[:]) {
		a := spareArrivals.Get().(*arrival)
		whole, err := c.readBody(a)
		if whole {
			kind, tag := framing.KindAndTag(c.header[:])
			err = c.take(framing.Frame{Kind: kind, Tag: tag, Body: a.body}, &a.batch)
		}
		small := len(a.body) <= smallBody
		if cap(a.body) <= maxOrdinary {
			spareArrivals.Put(a)
		}
		if err != nil {
			c.goAway(err)
			for dropped := make([]byte, 1<<10); c.readFull(dropped); { //nolint:revive // It waits for the end.
			}
		}
		if err != nil || !whole {
			return
		}
		if c.streak.add(small) {
			c.limited.Lend(readloop.Pipelined, c.takeArrived)
		}
		c.limited.AwaitSent(maxUnsent)
	}
}

func (c *frameConn) readFull(into []byte) bool {
	ahead := copy(into, c.unread)
	if into, c.unread = into[ahead:], c.unread[ahead:]; len(c.unread) == 0 {
		c.unread = nil
	}
	for len(into) > 0 {
		n, err := c.conn.Read(into)
		if into = into[n:]; err != nil {
			break
		}
	}
	return len(into) == 0
}

// readBody returns neither a whole body nor an error if the connection has ended.
func (c *frameConn) readBody(a *arrival) (whole bool, err error) {
	size, err := framing.BodySize(c.header[:], framing.MaxRequest)
	if err != nil {
		return false, err
	}
	c.noteProgress(true)
	defer c.noteProgress(false)
	var memory *connlimit.Hold
	if size > smallBody || cap(a.body) > smallBody {
		memory = c.limited.Hold(0)
		defer memory.Release()
	}
	for a.body = a.body[:0]; len(a.body) < size; {
		have := len(a.body)
		want := min(size, max(smallBody, cap(a.body), 4*have))
		if want > cap(a.body) {
			a.body = append(make([]byte, 0, want), a.body...)
		}
		memory.Set(cap(a.body))
		if a.body = a.body[:want]; !c.readFull(a.body[have:]) {
			return false, nil
		}
	}
	return true, nil
}

func (c *frameConn) noteProgress(midFrame bool) {
	c.mu.Lock()
	c.quiet, c.midFrame = 0, midFrame
	c.mu.Unlock()
}

// take fails for a frame after which the connection cannot go on.
func (c *frameConn) take(f framing.Frame, room *intake.Batch) error {
	switch kind, tag := f.Kind, f.Tag; kind {
	case framing.SinkBatch, framing.SpawnBatch:
		return c.takeBatch(f, room)
	case framing.Key:
		return c.setKey(f.Body)
	case framing.Call:
		return c.startCall(tag, f.Body)
	case framing.Cancel, framing.Taken:
		c.tellCall(kind, tag)
	case framing.Ping:
		c.send(framing.Pong, tag, nil)
	default:
		return reason.Invalid.Errorf("a frame has the kind %d, which this server does not take", kind)
	}
	return nil
}

func (c *frameConn) takeBatch(f framing.Frame, batch *intake.Batch) error {
	batch.Conn, batch.Service, batch.Key = c.limited, c.server.config.Service, c.key
	if err := batch.Split(f.Kind, f.Body, c); err != nil {
		return err
	}
	c.mu.Lock()
	refusal := c.leaving
	c.open += len(batch.Calls)
	c.mu.Unlock()
	if c.limited.ShouldLeave() {
		c.invite(nil)
	}
	if c.server.config.Callers.OperatorsOnly {
		refusal = errOperatorsOnly
	}
	if refusal != nil {
		batch.Refuse(refusal)
	} else {
		c.server.take(batch)
	}
	return nil
}

func (c *frameConn) setKey(key []byte) error {
	if len(key) > maxHeaderBytes {
		// An edge may have passed it on, so it must fail only its own calls. No key of this length is valid.
		key = key[:maxHeaderBytes]
	}
	if string(key) != c.key {
		c.key = string(key)
		if byKey := c.server.config.Callers.ByKey; byKey != nil && c.limited.Anonymous() {
			c.limited.Identify(byKey(c.key))
		}
	}
	return nil
}

func (c *frameConn) send(kind framing.Kind, tag uint32, body []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.out.add(kind, tag, body)
	c.flush()
}

// goAway ends the connection once every call is answered.
func (c *frameConn) goAway(why error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.leaving == nil {
		c.leaving = why
		c.out.add(framing.GoingAway, 0, encodeError(why))
		c.flush()
	}
}

// invite tells the caller to go away, and still serves the calls that cross that message.
// Without a reason, the caller may connect to the same address at once.
func (c *frameConn) invite(why error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.leaving != nil || c.isInvited {
		return
	}
	var body []byte
	if why != nil {
		body = encodeError(why)
	}
	c.isInvited = true
	c.out.add(framing.GoingAway, 0, body)
	c.flush()
	time.AfterFunc(crossingTime, func() { c.goAway(cmp.Or[error](why, errOld)) })
}

func encodeError(err error) []byte {
	body, _ := rpc.Detail(err).MarshalVT() // It only writes to memory.
	return body
}

// flush needs the lock.
func (c *frameConn) flush() {
	if c.out.frames == nil {
		return
	}
	c.limited.ExpectReply(len(c.out.bytes()) - c.out.openAt)
	_, _ = c.conn.Write(c.out.bytes()) // The reader notices a broken connection.
	c.out.empty()
	if c.leaving != nil && c.open == 0 {
		c.closing.Do(func() {
			go func() {
				c.limited.AwaitSent(0)
				c.server.forget(c)
				_ = c.limited.SetReadDeadline(time.Now().Add(closingTimeout))
			}()
		})
	}
}

// sweep is called every sweepInterval. That costs less than a deadline for each frame.
func (c *frameConn) sweep() {
	c.mu.Lock()
	silence := time.Duration(c.quiet) * sweepInterval
	if c.quiet++; c.open > 0 && !c.midFrame {
		c.quiet = 0
	}
	stalled := c.midFrame && silence >= frameTimeout
	c.mu.Unlock()
	if stalled {
		c.limited.Close()
	} else if silence >= IdleTimeout {
		c.goAway(errIdle)
	}
}

func (c *frameConn) Answer(op framing.Op, id uint64, answer []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.out.frames == nil {
		c.writing.Fetch()
	}
	c.out.addAnswer(op, id, answer)
	c.open--
}

func (c *frameConn) Leader(op framing.Op, group uint32, node uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.out.addLeader(op, group, node)
}

func (c *frameConn) Flush() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.flush()
}

func (c *frameConn) Gone() bool { return c.life.Err() != nil }

func (c *frameConn) cut() { c.limited.Close() }
