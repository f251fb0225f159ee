package identity

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/go-jose/go-jose/v4"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/base/secreturl"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/limits"
)

const (
	// Keys are fetched again when they are keysFresh old. One attempt ends at least fetchGap before the next begins.
	keysFresh, fetchGap = 5 * time.Minute, 3 * time.Second
	// FetchTimeout is how long an issuer has for one answer.
	FetchTimeout = 10 * time.Second
	maxMetadata  = 256 << 10
)

// Metadata is what an issuer publishes by OpenID Connect Discovery.
type Metadata struct {
	Issuer           string `json:"issuer"`
	KeysURL          string `json:"jwks_uri"`
	AuthorizationURL string `json:"authorization_endpoint"`
	TokenURL         string `json:"token_endpoint"`
}

// Discover reads an issuer's metadata.
func Discover(ctx context.Context, web *relay.Outside, issuer string) (Metadata, error) {
	var m Metadata
	address := strings.TrimSuffix(issuer, "/") + "/.well-known/openid-configuration"
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err == nil {
		err = web.CallForJSON(request, maxMetadata, &m)
	}
	if err != nil {
		return Metadata{}, fmt.Errorf("%s: %w", address, err)
	}
	if m.Issuer != issuer {
		return Metadata{}, fmt.Errorf("%s names another issuer, %.200q", address, m.Issuer)
	}
	return m, nil
}

// CheckSignIn returns why people cannot sign in at the issuer.
func (m Metadata) CheckSignIn() error {
	return cmp.Or(limits.URL("the issuer's authorization_endpoint", m.AuthorizationURL),
		limits.URL("the issuer's token_endpoint", m.TokenURL))
}

// source says how an issuer is asked. Trusts with the same source share its answers.
type source struct {
	issuer, keysURL, caPEM string
	discovers              bool
}

func sourceOf(t *apiv1.Trust) source {
	return source{t.Issuer, t.KeysUrl, t.CaPem, t.KeysUrl == "" || t.SignIn}
}

// published is what a node knows of an issuer. It never changes.
type published struct {
	Metadata
	keys []jose.JSONWebKey
	// asked is when the last attempt began.
	asked time.Time
	// err is why that attempt failed, or may have missed a key.
	err error
}

// follower keeps one source's keys at hand.
type follower struct {
	source
	last atomic.Pointer[published]
	// wanted asks for an early attempt.
	wanted chan struct{}
	stop   context.CancelFunc
}

func (f *follower) run(ctx context.Context, changed func()) {
	web := relay.NewOutside(FetchTimeout)
	defer web.Close()
	if f.caPEM != "" {
		web.TrustOnly(f.caPEM)
	}
	for {
		next := *f.last.Load()
		if next.err = f.refresh(ctx, web, &next); next.err != nil {
			nudge(f.wanted)
		}
		// Verdicts by a withdrawn key end before the new keys count, and so do those that were reached meanwhile.
		changed()
		f.last.Store(&next)
		changed()
		if !pause.For(ctx, fetchGap) {
			return
		}
		select {
		case <-f.wanted:
		case <-time.After(keysFresh - fetchGap):
		case <-ctx.Done():
			return
		}
	}
}

// refresh leaves as it was whatever the issuer does not answer.
func (s source) refresh(ctx context.Context, web *relay.Outside, p *published) (err error) {
	p.asked = time.Now()
	if s.discovers {
		metadata, err := Discover(ctx, web, s.issuer)
		if err != nil {
			return err
		}
		p.Metadata = metadata
	}
	address := cmp.Or(s.keysURL, p.KeysURL)
	if err := limits.URL("the issuer's jwks_uri", address); err != nil {
		return err
	}
	if p.keys, err = web.FetchKeys(ctx, address, p.keys); err != nil {
		return fmt.Errorf("%s: %w", secreturl.Hide(address), err)
	}
	return nil
}

func nudge(wanted chan<- struct{}) {
	select {
	case wanted <- struct{}{}:
	default:
	}
}
