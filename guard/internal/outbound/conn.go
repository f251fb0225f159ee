package outbound

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// lastWordTimeout is how long an answer may take to be read after the request could no longer be written.
const lastWordTimeout = time.Second

// conn is one HTTP/1.1 connection. Unlike an http.Transport, a ClientConn never resends a request.
type conn struct {
	*http.ClientConn
	socket *socket
	// stream is socket, or TLS on it.
	stream net.Conn

	idleSince time.Time
	expiry    *time.Timer
}

func (u *Upstream) dial(ctx context.Context) (*conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	// The first hop is the forward proxy, if there is one.
	hop := cmp.Or(u.proxy, u.URL)
	tcp, err := new(net.Dialer).DialContext(ctx, "tcp", Address(hop))
	if err != nil {
		return nil, err
	}
	c := &conn{socket: &socket{Conn: tcp}}
	c.stream = c.socket
	// This also closes it after any failure below.
	stopWatching := context.AfterFunc(ctx, func() { tcp.Close() })
	if hop.Scheme == "https" {
		config := u.tls.Clone()
		config.ServerName = hop.Hostname()
		secured := tls.Client(c.socket, config)
		if err := secured.Handshake(); err != nil {
			return nil, err
		}
		c.stream = secured
	}
	dialed := func(context.Context, string, string) (net.Conn, error) {
		return &keptOpen{Conn: c.stream, released: make(chan struct{})}, nil
	}
	transport := &http.Transport{
		Proxy: http.ProxyURL(u.proxy), DialContext: dialed, DialTLSContext: dialed, TLSClientConfig: u.tls,
		DisableCompression: true, MaxResponseHeaderBytes: maxHeaderBytes,
	}
	if c.ClientConn, err = transport.NewClientConn(ctx, u.URL.Scheme, u.address); err != nil || !stopWatching() {
		return nil, cmp.Or(err, ctx.Err())
	}
	return c, nil
}

// abort ends any read or write under way.
func (c *conn) abort() {
	c.socket.Close()
	c.Close()
}

// socket knows whether the server has closed it or sent anything unasked, which a request would take for its answer.
type socket struct {
	net.Conn
	// drained says that net/http has read all that came, and waits for more.
	drained atomic.Bool
}

// keptOpen is a connection that net/http cannot close. It would do that as soon as an answer has
// ended, while the server may still be reading the request, and also before an answer that is on its way.
type keptOpen struct {
	net.Conn
	released chan struct{}
	release  sync.Once
}

func (k *keptOpen) Close() error {
	k.release.Do(func() { close(k.released) })
	return nil
}

func (k *keptOpen) Write(p []byte) (int, error) {
	n, err := k.Conn.Write(p)
	if err != nil {
		// A server that refuses a body answers and hangs up, and that answer counts.
		select {
		case <-k.released:
		case <-time.After(lastWordTimeout):
		}
	}
	return n, err
}
