package connlimit

import (
	"net"

	"github.com/rootfence/rootfence/internal/base/warm"
)

// Warm has a loop fetch the memory of a read before it calls the reader, and returns the memory of a write.
// The user is a pointer to what reads and writes the outer connection, which wraps this one.
// Only the goroutine that reads may call it, and writes must be queued.
func (c *Conn) Warm(user any, outer net.Conn) (writing warm.Set) {
	var reading warm.Set
	q := c.sending.Load()
	reading.Add(user, c.Conn, q)
	reading.AddConn(outer, warm.Reading)
	if socket, ok := c.Conn.(interface{ WarmForReads(warm.Set) }); ok {
		socket.WarmForReads(reading)
	}
	writing.Add(user, c.Conn, q, q.memory)
	writing.AddConn(outer, warm.Writing)
	return writing
}
