package outbound

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/url"
	"os"
	"sync/atomic"
	"time"
)

const (
	// lastWordTimeout is how long an answer may take to begin after the request could no longer be written.
	lastWordTimeout = time.Second
	// smallBody fits into a socket's buffer, so writing it does not wait for the server to read.
	smallBody = 8 << 10
)

// conn is one HTTP/1.1 connection. It has no goroutine of its own, and never resends a request.
// See journal/cheap-proxied-calls.md.
type conn struct {
	socket *socket
	// stream is socket, or TLS on it.
	stream net.Conn
	// proxy is set if requests go to a forward proxy, and not through a tunnel.
	proxy *url.URL
	// reader reads the stream through allowance, which bounds an answer's head.
	reader    *bufio.Reader
	allowance io.LimitedReader
	writer    *bufio.Writer

	idleSince time.Time
	expiry    *time.Timer
	// mayIdle is for how long. lingers says that the connection counts among those that may for longer than usual.
	mayIdle time.Duration
	lingers atomic.Bool
	adopted
}

// socket lets a loop take the connection from under its TLS, and give it back.
type socket struct{ net.Conn }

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
	c := &conn{socket: &socket{tcp}, proxy: u.proxy}
	c.stream, err = u.secure(c.socket, hop)
	if err == nil && c.proxy != nil && u.URL.Scheme == "https" {
		c.stream, err = u.tunnel(c.stream)
		c.proxy = nil
	}
	if err != nil || !stopWatching() {
		return nil, cmp.Or(err, ctx.Err())
	}
	c.allowance.R = (*afterLoop)(c)
	c.reader, c.writer = bufio.NewReader(&c.allowance), bufio.NewWriter(c.stream)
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

// roundTrip returns the head of the answer. It calls wrote once no more of the request will be written, which may be
// later, since a server may answer before it has read a large request.
func (c *conn) roundTrip(out outgoing, wrote func(error)) (*http.Response, error) {
	var answered atomic.Bool
	defer answered.Store(true)
	giveUp := func() {
		if !answered.Load() {
			c.abort()
		}
	}
	send := func() {
		err := c.write(out)
		if wrote(err); err == nil {
			return
		}
		// The writer keeps a failure of the connection. Any other is the failure of the request's body.
		if _, broken := c.writer.Write(nil); broken == nil {
			giveUp()
			return
		}
		// A server that refuses a body answers and hangs up, and that answer counts.
		time.AfterFunc(lastWordTimeout, giveUp)
	}
	if r := out.request; r == nil || r.Body == nil || r.GetBody != nil && r.ContentLength <= smallBody {
		send()
	} else {
		go send()
	}
	return c.readHead(out.request)
}

func (c *conn) write(out outgoing) error {
	request := out.request
	if request == nil {
		_, _ = c.writer.Write(out.text) // Flush reports its error too.
		return c.writer.Flush()
	}
	write := request.Write
	if c.proxy != nil {
		request = request.Clone(request.Context())
		if target := request.URL; target.Opaque != "" {
			target.Opaque = "//" + target.Host + target.Opaque // A forward proxy needs the whole URL.
		}
		if write = request.WriteProxy; c.proxy.User != nil {
			request.Header.Set("Proxy-Authorization", basic(c.proxy.User).value)
		}
	}
	if err := write(c.writer); err != nil {
		return err
	}
	return c.writer.Flush()
}

// readHead passes over interim answers.
func (c *conn) readHead(request *http.Request) (*http.Response, error) {
	for c.allowance.N = maxHeaderBytes; ; {
		response, err := http.ReadResponse(c.reader, request)
		if err != nil || response.StatusCode/100 != 1 || response.StatusCode == http.StatusSwitchingProtocols {
			c.allowance.N = math.MaxInt64
			return response, err
		}
	}
}

// isQuiet reports that the server has neither closed an idle connection nor sent anything unasked,
// which the next request would take for its answer.
func (c *conn) isQuiet() bool {
	// TLS may have read more from the socket than it has passed on.
	return c.reader.Buffered()+len(c.early) == 0 && c.earlyErr == nil &&
		(c.stream == c.socket || c.isSilentFor(-time.Second)) && c.hasEmptySocket()
}

func (c *conn) isSilentFor(wait time.Duration) bool {
	if c.stream.SetReadDeadline(time.Now().Add(wait)) != nil {
		return false
	}
	_, err := c.reader.Peek(1)
	return errors.Is(err, os.ErrDeadlineExceeded) && c.stream.SetReadDeadline(time.Time{}) == nil
}
