// Package httpguard is a reverse proxy that makes each request to an unchanged HTTP API one guarded effect.
//
// No request of any method reaches the upstream without an open permit, and none is sent twice. A permit is open
// only while the upstream works, never while an agent sends or reads. guard.Classify says what an answer settles.
// The upstream sees the operator's credential and never an agent's, and agents never see the operator's.
// What the proxy cannot pass as it is, it refuses with an error.
//
// The one exception is observe mode, in which requests without a token pass unfenced. See unfenced.go.
package httpguard

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/internal/gate"
	"github.com/rootfence/rootfence/guard/internal/outbound"
	"github.com/rootfence/rootfence/guard/internal/recent"
	"github.com/rootfence/rootfence/guard/internal/spool"
)

const (
	// DefaultTimeout is how long the upstream has for its whole answer. Each MiB of either body adds a second.
	DefaultTimeout = time.Minute
	// MaxBody is the longest body of a request or an answer, in bytes.
	MaxBody = spool.Max

	bufferSize = 32 << 10
)

// Config says what a proxy protects.
type Config struct {
	// Upstream is the base URL, below which every request stays.
	// A user and password in it are sent as Basic authentication.
	Upstream string
	// PublicURL is the base URL as the API's own redirects and links spell it, if that is not Upstream.
	PublicURL string
	// CredentialFile has headers, one to a line, that are set on every request to the upstream and the resolver.
	CredentialFile string
	// Resolver is the URL that finds or voids an attempt.
	Resolver string
	// AllowHeaders are the headers that agents may send, beyond the usual ones. A name that ends in "*" is a prefix.
	// They are part of what a key stands for.
	AllowHeaders []string
	// VaryingHeaders are allowed too, and may differ between the retries of one key.
	VaryingHeaders []string
	// AllowParameters are the overrides, such as "_method" and "sudo", that agents may send.
	AllowParameters []string
	// Timeout is DefaultTimeout if it is zero.
	Timeout time.Duration
	// Log is slog.Default if it is nil.
	Log *slog.Logger
}

// Proxy protects one upstream.
type Proxy struct {
	// Resolver is for guard.RunResolver. It is nil without a resolver URL.
	Resolver guard.Resolver

	upstream   *outbound.Upstream
	bases      bases
	headers    *headerRules
	parameters parameterRules
	timeout    time.Duration
	log        *slog.Logger
	// margin is how far a secret can reach beyond a byte that is part of it. It is 0 without a secret.
	margin int64

	room     *spool.Room
	unfenced *unfenced
	// redirects has the requests with which clients may follow recent redirects.
	redirects recent.Map[struct{}]
	// buffers has values of type *[]byte that are long enough for CopyMasked.
	buffers sync.Pool
}

// New checks the configuration and reads the credential. It connects to nothing.
func New(config Config) (*Proxy, error) {
	upstream, err := outbound.New(config.Upstream, config.CredentialFile, config.Log)
	if err != nil {
		return nil, fmt.Errorf("the upstream: %w", err)
	}
	if upstream.URL.RawQuery != "" {
		return nil, errors.New("the upstream's URL has a query, which is the agents' to set; give only the base URL")
	}
	p := &Proxy{
		upstream: upstream, bases: bases{upstream.URL}, timeout: cmp.Or(config.Timeout, DefaultTimeout),
		log: cmp.Or(config.Log, slog.Default()), margin: int64(max(upstream.LongestSecret()-1, 0)),
	}
	p.room, p.unfenced = spool.NewRoom(p.log), newUnfenced(p.timeout)
	p.buffers.New = func() any { return new(make([]byte, bufferSize+p.margin)) }
	if p.headers, err = newHeaderRules(config.AllowHeaders, config.VaryingHeaders, upstream.Credential); err != nil {
		return nil, err
	}
	if p.parameters, err = newParameterRules(config.AllowParameters); err != nil {
		return nil, err
	}
	if config.PublicURL != "" {
		public, err := outbound.ParseURL(config.PublicURL)
		if err != nil {
			return nil, fmt.Errorf("the public URL: %w", err)
		}
		p.bases = append(p.bases, public)
	}
	if config.Resolver != "" {
		endpoint, err := outbound.New(config.Resolver, config.CredentialFile, config.Log)
		if err != nil {
			return nil, fmt.Errorf("the resolver: %w", err)
		}
		p.Resolver = &resolver{endpoint, upstream.Credential}
	}
	return p, nil
}

// Handler serves agents. It returns only when its effect has ended, even if the caller
// has gone, so http.Server.Shutdown waits for every permit that can still be settled.
func (p *Proxy) Handler(g *guard.Guard) http.Handler {
	// An exchange bounds its own time, which depends on its size.
	return &handler{Proxy: p, guard: g, effects: gate.New(g, 0)}
}
