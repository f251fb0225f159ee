// Package outbound calls an HTTP upstream for the proxy and the MCP gateway.
//
// A request is written at most once, to the host that the operator named, with
// the operator's credential. Errors name neither the host nor the credential,
// because agents read them; the causes go to the log.
package outbound

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/time/rate"
)

const (
	connectTimeout = 5 * time.Second
	// maxIdleTime is below common servers' keep-alive limits. A request that crosses
	// the server's closing of its connection cannot be told from one that was carried out.
	maxIdleTime    = time.Second
	maxHeaderBytes = 64 << 10
)

// The errors of RoundTrip.
var (
	// ErrNotSent means that no byte of the request left this process.
	ErrNotSent = errors.New("the upstream cannot be reached")
	// ErrNoAnswer means that the request may have arrived.
	ErrNoAnswer = errors.New("the connection broke or timed out before the whole answer came")
)

// Upstream is an http.RoundTripper for one server. It keeps its own pool of HTTP/1.1
// connections, because http.Transport resends a request whose reused connection breaks.
type Upstream struct {
	// URL has no user or password.
	URL *url.URL
	*Credential

	address string
	// tls is nil for plain HTTP.
	tls     *tls.Config
	log     *slog.Logger
	logging rate.Sometimes

	mu sync.Mutex
	// idle has the most recently used connection last.
	idle []*conn
}

// ParseURL takes an http or https URL. Its error does not quote the text, which may hold a password.
func ParseURL(rawURL string) (*url.URL, error) {
	u, err := url.Parse(rawURL)
	if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Hostname() == "" || u.Fragment != "" {
		return nil, errors.New("the URL is not of the form http[s]://HOST[:PORT][/PATH]; write it so")
	}
	return u, nil
}

// New checks the URL and reads the credential. A user and password in the URL become Basic authentication.
func New(rawURL, credentialFile string, log *slog.Logger) (*Upstream, error) {
	target, err := ParseURL(rawURL)
	if err != nil {
		return nil, err
	}
	credential, err := readCredential(credentialFile, target.User)
	if err != nil {
		return nil, err
	}
	target.User = nil
	u := &Upstream{
		URL: target, Credential: credential, address: Address(target),
		log: cmp.Or(log, slog.Default()), logging: rate.Sometimes{Interval: time.Second},
	}
	if target.Scheme == "https" {
		u.tls = &tls.Config{ServerName: target.Hostname()}
	}
	return u, nil
}

// Address returns the host and the port of an http or https URL.
func Address(u *url.URL) string {
	defaultPort := "80"
	if u.Scheme == "https" {
		defaultPort = "443"
	}
	return net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), defaultPort))
}

// RoundTrip adds the credential to the request's headers, and sends it to the upstream whatever its URL's host is.
// Nothing more is sent once it has failed, or the answer's Body is closed.
//
// An answer to HEAD has no body whose end would show that its handler has returned, and a handler may send its
// headers first. So the server is asked to close the connection when it is done, and the empty Body ends only then.
func (u *Upstream) RoundTrip(request *http.Request) (*http.Response, error) {
	maps.Copy(request.Header, u.header)
	if err := checkHeader(request.Header); err != nil {
		return nil, u.hide(ErrNotSent, err)
	}
	ctx, isHead := request.Context(), request.Method == http.MethodHead
	c, err := u.connect(ctx)
	if err != nil {
		return nil, u.hide(ErrNotSent, err)
	}
	b := &body{upstream: u, ctx: ctx, conn: c, stopWatching: context.AfterFunc(ctx, c.abort)}
	request.Close = request.Close || isHead
	response, err := c.exchange(request)
	if err != nil {
		b.Close()
		return nil, u.hide(ErrNoAnswer, cmp.Or(ctx.Err(), err))
	}
	b.content = response.Body
	if isHead {
		b.content = untilClosed{c.reader}
	}
	b.keepAlive = !request.Close && !response.Close && response.StatusCode >= http.StatusOK
	b.ended.Store(b.content == http.NoBody)
	response.Body = b
	return response, nil
}

// checkHeader refuses what Request.Write would change or leave out.
func checkHeader(header http.Header) error {
	for name, values := range header {
		invalid := func(value string) bool { return !httpguts.ValidHeaderFieldValue(value) }
		if !httpguts.ValidHeaderFieldName(name) || slices.ContainsFunc(values, invalid) {
			return fmt.Errorf("the header %q cannot be sent as it is", name)
		}
	}
	return nil
}

func (u *Upstream) hide(shown, cause error) error {
	// A caller cancels once it has what it wants from a stream.
	if !errors.Is(cause, context.Canceled) {
		u.logging.Do(func() { u.log.Warn(shown.Error(), "upstream", u.address, "error", cause) })
	}
	return shown
}

// connect returns a connection that is reserved for one request.
func (u *Upstream) connect(ctx context.Context) (*conn, error) {
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	for c := u.takeIdle(); c != nil; c = u.takeIdle() {
		// The age is checked too, since a process that was paused runs its timers late.
		if c.expiry.Stop() && time.Since(c.idleSince) < maxIdleTime && c.isQuiet() {
			return c, nil
		}
		c.abort()
	}
	return dial(ctx, u.address, u.tls)
}

func (u *Upstream) takeIdle() *conn {
	u.mu.Lock()
	defer u.mu.Unlock()
	last := len(u.idle) - 1
	if last < 0 {
		return nil
	}
	c := u.idle[last]
	u.idle = slices.Delete(u.idle, last, last+1)
	return c
}

func (u *Upstream) keep(c *conn) {
	c.idleSince = time.Now()
	u.mu.Lock()
	defer u.mu.Unlock()
	u.idle = append(u.idle, c)
	if c.expiry != nil {
		c.expiry.Reset(maxIdleTime)
		return
	}
	c.expiry = time.AfterFunc(maxIdleTime, func() {
		c.stream.Close()
		u.mu.Lock()
		defer u.mu.Unlock()
		u.idle = slices.DeleteFunc(u.idle, func(other *conn) bool { return other == c })
	})
}
