// Package httpguard is a reverse proxy that makes each request to an unchanged HTTP API one guarded effect.
//
// No request of any method reaches the upstream without an open permit, and none
// is sent twice. A permit settles only on a whole answer that shows the upstream
// to be done, or when no byte was sent. The upstream sees the operator's
// credential and never an agent's, and agents never see the operator's.
package httpguard

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"time"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/internal/gate"
	"github.com/rootfence/rootfence/guard/internal/outbound"
)

// DefaultTimeout is how long the upstream has for its whole answer.
const DefaultTimeout = time.Minute

// Config says what a proxy protects.
type Config struct {
	// Upstream is the base URL, below which every request stays. A user and password in it are sent as Basic authentication.
	Upstream string
	// CredentialFile has headers, one to a line, that are set on every request to the upstream and the resolver.
	CredentialFile string
	// Resolver is the URL that finds or voids an attempt. Without one, only an operator can end a permit whose answer was lost.
	Resolver string
	// Timeout is DefaultTimeout if it is zero.
	Timeout time.Duration
	// Log is slog.Default if it is nil.
	Log *slog.Logger
}

// Proxy protects one upstream.
type Proxy struct {
	// Resolver is for guard.RunResolver. It is nil without a resolver URL.
	Resolver guard.Resolver

	upstream *outbound.Upstream
	timeout  time.Duration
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
	p := &Proxy{upstream: upstream, timeout: cmp.Or(config.Timeout, DefaultTimeout)}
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
	effects := gate.New(g, p.timeout)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := p.serve(effects, w, r); err != nil {
			writeProblem(w, err)
		}
	})
}

func (p *Proxy) serve(effects *gate.Gate, w http.ResponseWriter, r *http.Request) error {
	call, err := readCall(w, r)
	if err != nil {
		return err
	}
	call.effect.Voidable = p.Resolver != nil
	var first *answer
	done, err := effects.Do(call.effect, func(ctx context.Context, attempt guard.Attempt, _ []byte) (result guard.Result, err error) {
		if first, err = p.forward(ctx, call, attempt); err == nil && !call.keyless {
			result.Body = first.stored()
		}
		return result, err
	})
	describeReceipt(w.Header(), done)
	if err != nil {
		return err
	}
	if done.Replayed {
		first = restore(done.Receipt.Result)
	}
	first.write(w)
	return nil
}

// forward makes the one request of an attempt.
func (p *Proxy) forward(ctx context.Context, call *call, attempt guard.Attempt) (*answer, error) {
	request := &http.Request{Method: call.method, URL: below(p.upstream.URL, call.target), Header: call.header, ContentLength: int64(len(call.body))}
	if len(call.body) > 0 {
		request.Body = io.NopCloser(bytes.NewReader(call.body))
	}
	request.Header.Set(gate.AttemptHeader, attempt.ID)
	// The agent's key is unique only within its carrier, so an upstream that deduplicates would mix agents up.
	request.Header.Set(gate.KeyHeader, attempt.ID)
	response, err := p.upstream.RoundTrip(request.WithContext(ctx))
	if errors.Is(err, outbound.ErrNotSent) {
		return nil, guard.NotDone(err)
	} else if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if !outbound.Finished(response.StatusCode) {
		return nil, fmt.Errorf("its status was %d", response.StatusCode)
	}
	body, size, err := outbound.ReadAnswer(response.Body)
	if err != nil {
		return nil, err
	}
	return &answer{
		Status: response.StatusCode, Header: headerForAgent(response.Header, p.upstream),
		Omitted: size > outbound.MaxAnswer, body: p.upstream.Mask(body),
	}, nil
}
