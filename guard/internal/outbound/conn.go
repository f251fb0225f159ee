package outbound

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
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
	hop := cmp.Or(u.proxy, u.URL)
	tcp, err := new(net.Dialer).DialContext(ctx, "tcp", Address(hop))
	if err != nil {
		return nil, err
	}
	// This also closes it after any failure below.
	stopWatching := context.AfterFunc(ctx, func() { tcp.Close() })
	c, proxy := &conn{socket: &socket{Conn: tcp}}, u.proxy
	c.stream, err = u.secure(c.socket, hop)
	if err == nil && proxy != nil && u.URL.Scheme == "https" {
		// net/http would put its own TLS on the tunnel, and close that too soon.
		c.stream, err = u.tunnel(c.stream)
		proxy = nil
	}
	if err != nil {
		return nil, err
	}
	dialed := func(context.Context, string, string) (net.Conn, error) {
		return &keptOpen{Conn: c.stream, released: make(chan struct{})}, nil
	}
	transport := &http.Transport{
		Proxy: http.ProxyURL(proxy), DialContext: dialed, DialTLSContext: dialed,
		DisableCompression: true, MaxResponseHeaderBytes: maxHeaderBytes,
	}
	if c.ClientConn, err = transport.NewClientConn(ctx, u.URL.Scheme, u.address); err != nil || !stopWatching() {
		return nil, cmp.Or(err, ctx.Err())
	}
	return c, nil
}

// secure starts TLS if the server's URL asks for it.
func (u *Upstream) secure(c net.Conn, server *url.URL) (net.Conn, error) {
	if server.Scheme != "https" {
		return c, nil
	}
	config := u.tls.Clone()
	config.ServerName = server.Hostname()
	secured := tls.Client(c, config)
	return secured, secured.Handshake()
}

// tunnel reaches the upstream through a connection to the forward proxy.
func (u *Upstream) tunnel(c net.Conn) (net.Conn, error) {
	connect := &http.Request{Method: http.MethodConnect, URL: &url.URL{Host: u.address}, Header: http.Header{}}
	if user := u.proxy.User; user != nil {
		connect.Header.Set("Proxy-Authorization", basic(user).value)
	}
	if err := connect.Write(c); err != nil {
		return nil, err
	}
	//nolint:bodyclose // The rest of the connection is the tunnel.
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(c, maxHeaderBytes)), connect)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("the forward proxy answered %s", response.Status)
	}
	return u.secure(c, u.URL)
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
