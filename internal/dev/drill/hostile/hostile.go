// Package hostile has clients that try to use up a node's connections and memory.
package hostile

import (
	"context"
	"crypto/tls"
	"net"
	"net/url"
	"sync"
	"sync/atomic"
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
}

// Run keeps up the connections until ctx ends.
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
	return nil
}

// hold returns when the connection has ended, or could not be made. How it ended does not matter.
func (c *Client) hold(ctx context.Context, target *url.URL) {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", target.Host)
	if err != nil {
		return
	}
	c.Opened.Add(1)
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	switch c.Kind {
	case Silent:
		awaitEnd(socket)
	case UnfinishedBodies:
		c.holdBody(c.secure(socket, target, "http/1.1"))
	default:
		c.holdHTTP2(c.secure(socket, target, "h2"))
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
