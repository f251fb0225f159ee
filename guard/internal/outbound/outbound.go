// Package outbound calls an HTTP upstream for the proxy and the MCP gateway.
//
// A request is written at most once, to the host that the operator named, with
// the operator's credential. Errors name neither the host nor the credential,
// because agents read them; the causes go to the log.
package outbound

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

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
	dialer  *http.Transport
	log     *slog.Logger
	logging rate.Sometimes

	mu sync.Mutex
	// idle has the most recently used connection last.
	idle []*idleConn
}

type idleConn struct {
	*http.ClientConn
	since  time.Time
	expiry *time.Timer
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
	dialer := &http.Transport{
		Protocols: new(http.Protocols), DialContext: dial, DisableCompression: true,
		MaxResponseHeaderBytes: maxHeaderBytes,
	}
	dialer.Protocols.SetHTTP1(true)
	return &Upstream{
		URL: target, Credential: credential, dialer: dialer, address: Address(target),
		log: cmp.Or(log, slog.Default()), logging: rate.Sometimes{Interval: time.Second},
	}, nil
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
func (u *Upstream) RoundTrip(request *http.Request) (*http.Response, error) {
	maps.Copy(request.Header, u.header)
	if request.Method == http.MethodHead {
		return u.head(request)
	}
	conn, err := u.connect(request.Context())
	if err != nil {
		return nil, u.hide(ErrNotSent, err)
	}
	response, err := conn.RoundTrip(request)
	if err != nil {
		conn.Close()
		return nil, u.hide(ErrNoAnswer, err)
	}
	response.Body = &body{response.Body, u, sync.OnceFunc(func() { u.keep(conn) })}
	return response, nil
}

func (u *Upstream) hide(shown, cause error) error {
	// A caller cancels once it has what it wants from a stream.
	if !errors.Is(cause, context.Canceled) {
		u.logging.Do(func() { u.log.Warn(shown.Error(), "upstream", u.address, "error", cause) })
	}
	return shown
}

// connect returns a connection that is reserved for one request.
func (u *Upstream) connect(ctx context.Context) (*http.ClientConn, error) {
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	for conn := u.takeIdle(); conn != nil; conn = u.takeIdle() {
		// The age is checked too, since a process that was paused runs its timers late.
		if conn.expiry.Stop() && time.Since(conn.since) < maxIdleTime && conn.Reserve() == nil {
			return conn.ClientConn, nil
		}
		conn.Close()
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	conn, err := u.dialer.NewClientConn(ctx, u.URL.Scheme, u.address)
	if err != nil {
		return nil, err
	}
	return conn, conn.Reserve()
}

func (u *Upstream) takeIdle() *idleConn {
	u.mu.Lock()
	defer u.mu.Unlock()
	last := len(u.idle) - 1
	if last < 0 {
		return nil
	}
	conn := u.idle[last]
	u.idle = slices.Delete(u.idle, last, last+1)
	return conn
}

func (u *Upstream) keep(conn *http.ClientConn) {
	if conn.Available() == 0 {
		conn.Close()
		return
	}
	idle := &idleConn{ClientConn: conn, since: time.Now()}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.idle = append(u.idle, idle)
	idle.expiry = time.AfterFunc(maxIdleTime, func() {
		conn.Close()
		u.mu.Lock()
		defer u.mu.Unlock()
		u.idle = slices.DeleteFunc(u.idle, func(other *idleConn) bool { return other == idle })
	})
}
