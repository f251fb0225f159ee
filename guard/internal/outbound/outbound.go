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

	"github.com/rootfence/rootfence/internal/wire/onloop"
)

const (
	connectTimeout = 5 * time.Second
	// maxHeaderBytes is far more than any client takes, since an answer that is not read leaves its permit open.
	maxHeaderBytes = 4 << 20
)

// The errors of RoundTrip.
var (
	// ErrNotSent means that no byte of the request left this process.
	ErrNotSent = errors.New("the upstream cannot be reached")
	// ErrNoAnswer means that the request may have arrived.
	ErrNoAnswer = errors.New("the connection broke or timed out before the whole answer came")
	// ErrCutShort is the ErrNoAnswer that ends a whole 2xx, from a server that then took only a part of the request.
	ErrCutShort = fmt.Errorf("%w: the upstream reported success, and hung up on the rest of the request", ErrNoAnswer)
)

// Upstream is an http.RoundTripper for one server, which it reaches through the environment's forward proxy
// if there is one. It keeps its own pool, because http.Transport resends a request whose reused connection breaks.
type Upstream struct {
	// URL has no user or password.
	URL *url.URL
	*Credential
	// Keeper is set by New. Its calls bring in more secrets to mask.
	Keeper *Keeper

	address string
	fixed   fixedPart
	proxy   *url.URL
	tls     *tls.Config
	log     *slog.Logger
	logging rate.Sometimes

	mu sync.Mutex
	// idle has the most recently used connection last.
	idle []*conn
	// atLoops has a *loopPool for each loop that has called the upstream.
	atLoops sync.Map
}

// ParseURL takes an http or https URL. Its error does not quote the text, which may hold a password.
func ParseURL(rawURL string) (*url.URL, error) {
	u, err := url.Parse(rawURL)
	if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Hostname() == "" || u.Fragment != "" {
		return nil, errors.New("the URL is not of the form http[s]://HOST[:PORT][/PATH]; write it so")
	}
	return u, nil
}

// New is for a single endpoint, which may have its key in its path.
// It sends the headers that its credential file has now.
// The store, which may be nil, has the secrets of earlier starts masked too.
func New(rawURL, credentialFile string, store Store, log *slog.Logger) (*Upstream, error) {
	k := NewKeeper(cmp.Or(log, slog.Default()), nil)
	k.isEndpoint = true
	k.Subscribe(k.recordAsWitness())
	k.current.subscription.isDormant.Store(true)
	if err := k.Recall(store); err != nil {
		return nil, err
	}
	secrets, err := k.Use(rawURL, credentialFile)
	if err != nil {
		return nil, err
	}
	if len(secrets.file.settings) > 0 {
		return nil, fmt.Errorf("%s has AWS or OAuth settings, which only the HTTP proxy takes; write headers in it",
			credentialFile)
	}
	k.remember()
	u, err := upstreamAt(rawURL, secrets, false, log)
	if err == nil {
		u.Keeper = k
	}
	return u, err
}

// Check returns what is wrong with a credential file, as it is now, for the upstream at the URL.
// If nothing is, it returns the hosts that the file names.
func Check(rawURL, credentialFile string) (hosts []string, _ error) {
	target, err := ParseURL(rawURL)
	if err != nil || isPipe(credentialFile) {
		return nil, err
	}
	file, err := readFile(credentialFile)
	if err == nil && target.User != nil && file.authorizes() {
		return nil, errTwoAuthorizations
	}
	return file.hosts, err
}

// NewWith checks the URL. A user and password in it become Basic authentication.
func NewWith(rawURL string, secrets *Secrets, log *slog.Logger) (*Upstream, error) {
	return upstreamAt(rawURL, secrets, true, log)
}

func upstreamAt(rawURL string, secrets *Secrets, isBase bool, log *slog.Logger) (*Upstream, error) {
	target, err := ParseURL(rawURL)
	if err != nil {
		return nil, err
	}
	credential, err := secrets.credential(target.User, secrets.file.keysInURL(target, isBase)...)
	if err != nil {
		return nil, err
	}
	target.User = nil
	proxy, err := http.ProxyFromEnvironment(&http.Request{URL: target})
	if err != nil || proxy != nil && proxy.Scheme != "http" && proxy.Scheme != "https" {
		return nil, errors.New("HTTP_PROXY or HTTPS_PROXY is not an http or https URL; " +
			"correct it, or add the host to NO_PROXY")
	}
	u := &Upstream{
		URL: target, Credential: credential, address: Address(target), proxy: proxy, tls: new(tls.Config),
		log: cmp.Or(log, slog.Default()), logging: rate.Sometimes{Interval: time.Second},
	}
	u.fixed = u.newFixedPart()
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

// RoundTrip adds the credential to the request's headers, and sends it. Nothing more is sent once it has failed, or
// the answer's Body is closed. The Body of a 2xx ends only when the whole request has been sent.
//
// An answer to HEAD has no body whose end would show that its handler has returned, and a handler may send its
// headers first. So the server is asked to close the connection when it is done, and the empty Body ends only then.
func (u *Upstream) RoundTrip(request *http.Request) (*http.Response, error) {
	return u.RoundTripIf(request, nil)
}

// RoundTripIf is RoundTrip with a last check, once there is a connection. It returns the check's error as it is.
func (u *Upstream) RoundTripIf(request *http.Request, check func() error) (*http.Response, error) {
	request, err := u.withCredential(request)
	if err != nil {
		return nil, err
	}
	request.Close = request.Close || request.Method == http.MethodHead
	response, err := u.send(request.Context(), outgoing{request: request}, check)
	if err == nil && response.StatusCode >= http.StatusMultipleChoices && u.secrets.Signs() {
		response.Body = withoutSignature(response.Body, request)
	}
	return response, err
}

// withCredential returns a copy of the request, which may share its header.
func (u *Upstream) withCredential(request *http.Request) (*http.Request, error) {
	if u.secrets.LacksToken() {
		return nil, errNoToken
	}
	request = request.WithContext(request.Context())
	maps.Copy(request.Header, u.header)
	// net/http takes this one from the request, and ignores the header.
	if host := u.header.Get("Host"); host != "" {
		request.Host = host
		request.Header.Del("Host")
	}
	if u.secrets.Signs() {
		request = u.secrets.file.sign(request)
	}
	if err := checkHeader(request.Header); err != nil {
		return nil, u.hide(ErrNotSent, err)
	}
	return request, nil
}

// outgoing is a request with its credential. It has either the whole text, or a request for net/http to write.
type outgoing struct {
	text    []byte
	request *http.Request
}

// send takes nil for no check.
func (u *Upstream) send(ctx context.Context, out outgoing, check func() error) (response *http.Response, err error) {
	call := onloop.From(ctx)
	if out.text == nil {
		call.Leave()
	}
	call.GiveWay()
	c, err := u.connectFor(ctx, call)
	if err != nil {
		return nil, u.hide(ErrNotSent, err)
	}
	if check != nil {
		if err := check(); err != nil {
			c.abort()
			return nil, err
		}
	}
	if c.wire != nil {
		response, err = u.sendOnLoop(ctx, call, c, out.text)
	} else {
		b := u.newBody(ctx, c)
		response, err = c.roundTrip(out, b.wrote)
		err = b.becomeBodyOf(response, out.request, err)
	}
	if err != nil {
		return nil, u.hide(ErrNoAnswer, cmp.Or(ctx.Err(), err))
	}
	if response.StatusCode == http.StatusUnauthorized && u.secrets.rejected != nil {
		// An answer to HEAD has no body, but its headers may be all that shows how another 401 would end.
		if !EndIsProved(response, http.MethodGet) {
			u.secrets.rejected.unproved.Store(true)
		}
		u.secrets.rejected.Store(true)
	}
	return response, nil
}

// EndIsProved is false for a body that ends with its connection, since a connection that breaks looks the same.
func EndIsProved(response *http.Response, method string) bool {
	return response.ContentLength >= 0 || len(response.TransferEncoding) > 0 || method == http.MethodHead
}

// checkHeader refuses what cannot be sent, while that still proves that nothing was.
func checkHeader(header http.Header) error {
	for name, values := range header {
		if !canBeSent(name, values) {
			return fmt.Errorf("the header %q cannot be sent as it is", name)
		}
	}
	return nil
}

func canBeSent(name string, values []string) bool {
	isInvalid := func(value string) bool { return !httpguts.ValidHeaderFieldValue(value) }
	return httpguts.ValidHeaderFieldName(name) && !slices.ContainsFunc(values, isInvalid)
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
		if c.expiry.Stop() && c.isFresh() && c.isQuiet() {
			return c, nil
		}
		c.abort()
	}
	return u.dial(ctx)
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
		c.expiry.Reset(c.mayIdle)
		return
	}
	c.expiry = time.AfterFunc(c.mayIdle, func() {
		c.abort()
		u.mu.Lock()
		defer u.mu.Unlock()
		u.idle = slices.DeleteFunc(u.idle, func(other *conn) bool { return other == c })
	})
}
