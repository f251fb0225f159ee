package peer

import (
	"errors"
	"net"
	"syscall"
)

// corked is a socket that, once the handshake is over, holds its writes until a flush.
type corked struct {
	net.Conn
	raw  syscall.RawConn
	held []byte
	// mayBlock lets a write wait for room in the socket.
	mayBlock bool
}

func (c *corked) cork() (err error) {
	c.raw, err = c.Conn.(syscall.Conn).SyscallConn()
	return err
}

func (c *corked) Write(p []byte) (int, error) {
	if c.raw == nil {
		return c.Conn.Write(p)
	}
	if c.held = append(c.held, p...); c.mayBlock && len(c.held) >= socketBuffer {
		return len(p), c.flush()
	}
	return len(p), nil
}

func (c *corked) unsent() bool { return len(c.held) > 0 }

func (c *corked) flush() (err error) {
	var sent int
	if c.mayBlock {
		sent, err = c.Conn.Write(c.held)
	} else {
		sent, err = c.tryWrite()
	}
	c.held = c.held[:copy(c.held, c.held[sent:])]
	return err
}

// tryWrite writes what the socket has room for.
func (c *corked) tryWrite() (sent int, err error) {
	closed := c.raw.Write(func(fd uintptr) bool {
		sent, err = syscall.Write(int(fd), c.held)
		return true
	})
	if errors.Is(err, syscall.EAGAIN) || errors.Is(err, syscall.EINTR) {
		err = nil
	}
	return max(sent, 0), errors.Join(closed, err)
}
