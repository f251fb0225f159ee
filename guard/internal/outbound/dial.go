package outbound

import (
	"context"
	"net"
	"sync"
	"time"
)

// lastWordTimeout is how long an answer may take to be read after the request could no longer be written.
const lastWordTimeout = time.Second

func dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &answerFirstConn{Conn: conn, closed: make(chan struct{})}, nil
}

// answerFirstConn delays the error of a write until the reader is done with the connection. A server that refuses a
// large body answers and hangs up, and net/http would report the failed write and lose that answer.
type answerFirstConn struct {
	net.Conn
	closing sync.Once
	closed  chan struct{}
}

func (c *answerFirstConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	if err != nil {
		select {
		case <-c.closed:
		case <-time.After(lastWordTimeout):
		}
	}
	return n, err
}

func (c *answerFirstConn) Close() error {
	c.closing.Do(func() { close(c.closed) })
	return c.Conn.Close()
}
