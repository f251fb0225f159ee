package peer

import (
	"net"
	"sync"
	"syscall"
)

// corked is a socket that holds its writes until a flush, once it has been corked. One goroutine flushes at a time.
type corked struct {
	net.Conn
	raw syscall.RawConn

	// mu is for an alert, which TLS writes on the goroutine that reads. It is never held during a system call.
	mu     sync.Mutex
	unsent []byte
}

func (c *corked) cork() (err error) {
	c.raw, err = c.Conn.(syscall.Conn).SyscallConn()
	return err
}

func (c *corked) Write(p []byte) (int, error) {
	if c.raw == nil {
		return c.Conn.Write(p)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unsent = append(c.unsent, p...)
	return len(p), nil
}

func (c *corked) held() []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.unsent
}

// drop forgets the bytes that have been sent, and reports whether those were all.
func (c *corked) drop(sent int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unsent = c.unsent[:copy(c.unsent, c.unsent[sent:])]
	return len(c.unsent) == 0
}

// flush waits until the socket has taken all that it holds.
func (c *corked) flush() error {
	held := c.held()
	if len(held) == 0 {
		return nil
	}
	sent, err := c.Conn.Write(held)
	c.drop(sent)
	return err
}

// tryFlush never waits, and reports whether the socket has taken everything. A flush meets any lasting error again.
func (c *corked) tryFlush() bool {
	held, sent := c.held(), 0
	if len(held) > 0 {
		_ = c.raw.Control(func(fd uintptr) { sent, _ = syscall.Write(int(fd), held) })
	}
	return c.drop(max(sent, 0))
}
