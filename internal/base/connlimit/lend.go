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

// A root has many connections if it has more than manyConns, and more than one in manyPart of the known ones.
const manyConns, manyPart = 64, 8

// setAsideIfMany takes a connection that has just become known. A loop gives each connection a turn, so a root with
// many would delay all others. Its own then wait apart, for as long as it has any. It needs the pool's lock.
func (p *Pool) setAsideIfMany(c *Conn) {
	o, from := c.owner, c.place
	if !o.isAside {
		if o.caller.IsKey || o.conns.Len() <= max(manyConns, p.known.count/manyPart) {
			return
		}
		o.isAside, from = true, o.conns.Front()
	}
	for ; from != nil; from = from.Next() {
		if socket, ok := from.Value.(*Conn).Conn.(interface{ SetAside() }); ok {
			socket.SetAside()
		}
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
