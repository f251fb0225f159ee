// Package hostile has clients that try to use up a node's connections and memory.
package hostile

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Kind says what a client does with each of its connections.
type Kind string

// The kinds.
const (
	// Silent sends nothing, not even a TLS handshake.
	Silent Kind = "silent"
	// Idle opens HTTP/2, and then makes no call.
	Idle Kind = "idle"
	// UnfinishedMessages opens gRPC calls, and sends all but the last byte of each one's message.
	UnfinishedMessages Kind = "unfinished_messages"
	// UnfinishedBodies does that with one Connect call.
	UnfinishedBodies Kind = "unfinished_bodies"
	// UnreadReplies opens gRPC streams, sends batches that are refused, and takes no answer.
	UnreadReplies Kind = "unread_replies"
)

// Kinds lists them.
var Kinds = []Kind{Silent, Idle, UnfinishedMessages, UnfinishedBodies, UnreadReplies}

// redialAfter is the pause before a connection that was closed is opened again.
const redialAfter = time.Second

// Client holds connections to one port.
type Client struct {
	Kind Kind
	URL  string
	// TLS is for an https URL.
	TLS *tls.Config
	// Token, if set, is shown first on each HTTP/2 connection.
	Token string
	// Streams is for each connection, and Bytes for each stream or body.
	Connections, Streams, Bytes int

	// Opened counts the connections that were made, and Closed those that the node ended.
	Opened, Closed atomic.Int64

	// attacks counts the connections on which all was done that the Kind begins with.
	attacks atomic.Int64
	// dialFailure and attackFailure are the first of their kinds.
	dialFailure, attackFailure atomic.Pointer[error]
}

// ErrNoAttack says that the node was not put to the test.
var ErrNoAttack = errors.New("the attack did not take place")

// Run keeps up the connections until ctx ends. It fails if they could not be made, or none carried the attack.
func (c *Client) Run(ctx context.Context) error {
	target, err := url.Parse(c.URL)
	if err != nil {
		return err
	}
	var holding sync.WaitGroup
	for range c.Connections {
		holding.Go(func() {
			for ctx.Err() == nil {
				c.hold(ctx, target)
				select {
				case <-ctx.Done():
				case <-time.After(redialAfter):
				}
			}
		})
	}
	holding.Wait()
	return c.verdict()
}

// verdict allows for dials that fail once the attack is under way, and for a node that closes connections early.
func (c *Client) verdict() error {
	opened := c.Opened.Load()
	if cause := c.dialFailure.Load(); cause != nil && opened < int64(c.Connections) {
		return fmt.Errorf("%w: %d of %d connections were opened: %w", ErrNoAttack, opened, c.Connections, *cause)
	}
	if c.Connections > 0 && c.attacks.Load() == 0 {
		cause := cmp.Or(c.attackFailure.Load(), new(errors.New("no dial was answered")))
		return fmt.Errorf("%w on any of %d connections to %s: %w", ErrNoAttack, opened, c.URL, *cause)
	}
	return nil
}

// hold returns when the connection has ended, or could not be made.
func (c *Client) hold(ctx context.Context, target *url.URL) {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", target.Host)
	if err != nil {
		// A reset means that the node took the connection, and had closed it before the dial returned.
		ended := errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded)
		if !ended && !errors.Is(err, syscall.ECONNRESET) {
			c.dialFailure.CompareAndSwap(nil, &err)
		}
		return
	}
	c.Opened.Add(1)
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	switch c.Kind {
	case Silent:
		awaitEnd(socket)
	case UnfinishedBodies:
		err = c.holdBody(c.secure(socket, target, "http/1.1"))
	default:
		err = c.holdHTTP2(c.secure(socket, target, "h2"))
	}
	if err == nil {
		c.attacks.Add(1)
	} else {
		c.attackFailure.CompareAndSwap(nil, &err)
	}
	if ctx.Err() == nil {
		c.Closed.Add(1)
	}
}

func (c *Client) secure(socket net.Conn, target *url.URL, protocol string) net.Conn {
	if target.Scheme != "https" {
		return socket
	}
	config := &tls.Config{}
	if c.TLS != nil {
		config = c.TLS.Clone()
	}
	config.ServerName, config.NextProtos = target.Hostname(), []string{protocol}
	return tls.Client(socket, config)
}
