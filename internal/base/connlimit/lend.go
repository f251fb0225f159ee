package connlimit

import "github.com/rootfence/rootfence/internal/base/readloop"

// lendable is a readloop.Socket, which not every system has.
type lendable interface {
	Lend(readloop.Line, readloop.Reader)
	TryWrite([]byte) int
}

// Lend is that of readloop.Socket, and returns at once for any other socket. Writes must be queued.
// A lent connection is never slowed, so the reader must end the loan in place of taking a message if MustWait.
func (c *Conn) Lend(line readloop.Line, reader readloop.Reader) {
	if socket, ok := c.Conn.(lendable); ok && !c.MustWait() {
		c.lent.Store(true)
		defer c.lent.Store(false)
		socket.Lend(line, reader)
	}
}

// Lent reports that the connection's reader is inside Lend, and so must not block.
func (c *Conn) Lent() bool { return c.lent.Load() }

// MustWait reports that AwaitTurn or AwaitSent might. Writes must be queued.
func (c *Conn) MustWait() bool {
	q := c.sending.Load()
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.unsent > 0 || c.slowedPace() != nil
}
