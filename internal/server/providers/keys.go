package providers

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-jose/go-jose/v4"

	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/server/relay"
)

const (
	// Keys are fetched again when they are keysFresh old, and at most once in fetchGap.
	keysFresh, fetchGap = 5 * time.Minute, time.Second
	fetchTimeout        = 5 * time.Second
)

var errForged = refuse(http.StatusUnauthorized, invalidKey,
	"the signature is not by any of the provider's keys; check the URL of its keys")

// The sender is not known to be the provider, so the cause is left to `rootfence status`.
var errNoKeys = errors.New("the provider's keys cannot be fetched")

// keyCache has a *keySource for each URL.
type keyCache struct {
	web     *relay.Outside
	sources sync.Map
}

type keySource struct {
	url string
	// fetching is held by the one who fetches.
	fetching chan struct{}
	last     atomic.Pointer[fetched]
}

// fetched is an attempt to fetch keys. One that failed has those that are still to be used.
type fetched struct {
	began time.Time
	keys  []jose.JSONWebKey
	err   error
}

func newKeyCache() *keyCache { return &keyCache{web: relay.NewOutside(fetchTimeout)} }

func (c *keyCache) source(url string) *keySource {
	first := &keySource{url: url, fetching: make(chan struct{}, 1)}
	first.last.Store(&fetched{})
	source, _ := c.sources.LoadOrStore(url, first)
	return source.(*keySource)
}

// verify returns the token's payload. It calls a token forged only by keys that were fetched after it came, since
// the provider may just have changed them, and does not send a refused event again.
func (c *keyCache) verify(ctx context.Context, url string, token *jose.JSONWebSignature) ([]byte, error) {
	now, source := time.Now(), c.source(url)
	var last *fetched
	for _, since := range []time.Time{now.Add(-keysFresh), now} {
		if last = c.fetchedSince(ctx, source, since); last == nil {
			return nil, ctx.Err()
		}
		if payload, ok := relay.SignedBy(last.keys, token); ok {
			return payload, nil
		}
	}
	if last.err != nil {
		return nil, errNoKeys
	}
	return nil, errForged
}

// fetchedSince returns an attempt that began after the time, or nil if ctx ends first.
func (c *keyCache) fetchedSince(ctx context.Context, source *keySource, since time.Time) *fetched {
	if last := source.last.Load(); last.began.After(since) {
		return last
	}
	select {
	case source.fetching <- struct{}{}:
		defer func() { <-source.fetching }()
	case <-ctx.Done():
		return nil
	}
	last := source.last.Load()
	if last.began.After(since) {
		return last
	}
	if !pause.For(ctx, time.Until(last.began.Add(fetchGap))) {
		return nil
	}
	next := &fetched{began: time.Now()}
	// Others wait for this attempt too.
	next.keys, next.err = c.web.FetchKeys(context.WithoutCancel(ctx), source.url, last.keys)
	source.last.Store(next)
	return next
}
