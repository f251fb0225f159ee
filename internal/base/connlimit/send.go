package connlimit

import (
	"errors"
	"sync"
	"syscall"
	"time"
)

// sendPart is how much a caller must take within the timeout.
const sendPart = 256 << 10

// sendQueue has what a socket would not take at once. A goroutine sends that, and exists only until it has.
type sendQueue struct {
	conn    *Conn
	timeout time.Duration
	memory  *Hold
	// socket is nil for a connection without one. try writes trying to it, and leaves the rest there.
	socket syscall.RawConn
	try    func(fd uintptr)

	mu              sync.Mutex
	progress        sync.Cond
	trying, waiting []byte
	// unsent counts waiting, and the bytes that the goroutine has taken from there and not yet sent.
	unsent int
	err    error
}

// QueueWrites makes every later Write return at once, also through TLS, so that one goroutine can answer many
// callers. What the socket does not take is queued, and counts against the pool. The connection is closed if its
// caller takes none of that within the timeout. No Write may be under way. Call AwaitSent before Close.
func (c *Conn) QueueWrites(timeout time.Duration) {
	if c.QueuesWrites() {
		return
	}
	q := &sendQueue{conn: c, timeout: timeout, memory: c.Hold(0)}
	q.progress.L = &q.mu
	if socket, ok := c.Conn.(syscall.Conn); ok {
		q.socket, _ = socket.SyscallConn() // Without it, all is queued.
	}
	q.try = func(fd uintptr) {
		n, _ := syscall.Write(int(fd), q.trying) // The goroutine meets any lasting error again.
		q.trying = q.trying[max(n, 0):]
	}
	c.sending.Store(q)
}

// BlockWrites undoes QueueWrites, once all is sent. No Write may be under way.
func (c *Conn) BlockWrites() {
	c.AwaitSent(0)
	c.sending.Store(nil)
}

// QueuesWrites reports that QueueWrites is in force.
func (c *Conn) QueuesWrites() bool { return c != nil && c.sending.Load() != nil }

// AwaitSent waits until at most that many bytes are queued, or sending has failed.
func (c *Conn) AwaitSent(most int) {
	if q := c.sending.Load(); q != nil {
		q.mu.Lock()
		defer q.mu.Unlock()
		for q.unsent > most && q.err == nil {
			q.progress.Wait()
		}
	}
}

func (c *Conn) Write(p []byte) (int, error) {
	q := c.sending.Load()
	if q == nil {
		return c.Conn.Write(p)
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.trying = p; q.unsent == 0 && q.err == nil {
		if socket, ok := c.Conn.(lendable); ok {
			q.trying = p[socket.TryWrite(p):]
		} else if q.socket != nil {
			q.err = q.socket.Control(q.try)
		}
	}
	rest := q.trying
	if q.trying = nil; q.err != nil {
		return 0, q.err
	}
	if len(rest) > 0 {
		if q.unsent == 0 {
			go q.send()
		}
		q.waiting, q.unsent = append(q.waiting, rest...), q.unsent+len(rest)
		q.memory.Add(len(rest))
	}
	return len(p), nil
}

func (q *sendQueue) send() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for q.unsent > 0 && q.err == nil {
		taken := q.waiting
		q.waiting = nil
		for rest := taken; len(rest) > 0 && q.err == nil; {
			q.mu.Unlock()
			n, err := q.sendPart(rest[:min(len(rest), sendPart)])
			q.mu.Lock()
			rest, q.unsent, q.err = rest[n:], q.unsent-n, err
			q.progress.Broadcast()
		}
		q.memory.Add(-len(taken))
	}
}

func (q *sendQueue) sendPart(part []byte) (int, error) {
	late := q.conn.SetWriteDeadline(time.Now().Add(q.timeout))
	n, err := q.conn.Conn.Write(part)
	if err = errors.Join(late, err); err != nil {
		q.conn.Close()
	}
	return n, err
}
