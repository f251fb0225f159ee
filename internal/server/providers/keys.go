package providers

import (
	"context"
	"crypto/rsa"
	"encoding/json"
	"errors"
	"fmt"
	"io"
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
	maxKeySet           = 256 << 10
	maxKeys             = 32
	minRSABits          = 2048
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

// fetched is an attempt to fetch keys. One that failed has the keys from before it.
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
		header := token.Signatures[0].Header
		for _, key := range last.keys {
			if header.KeyID != "" && key.KeyID != header.KeyID ||
				key.Algorithm != "" && key.Algorithm != header.Algorithm {
				continue
			}
			if payload, err := token.Verify(key); err == nil {
				return payload, nil
			}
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
	if next.keys, next.err = c.fetch(context.WithoutCancel(ctx), source.url); next.err != nil {
		next.keys = last.keys
	}
	source.last.Store(next)
	return next
}

// fetch passes over the keys that cannot sign an event, or that go-jose does not know.
func (c *keyCache) fetch(ctx context.Context, url string) (keys []jose.JSONWebKey, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	var set struct{ Keys []json.RawMessage }
	if err := callForJSON(c.web, request, maxKeySet, &set); err != nil {
		return nil, err
	}
	for _, text := range set.Keys {
		var key jose.JSONWebKey
		if key.UnmarshalJSON(text) != nil || !key.IsPublic() || key.Use != "" && key.Use != "sig" {
			continue
		}
		if public, isRSA := key.Key.(*rsa.PublicKey); !isRSA || public.N.BitLen() >= minRSABits {
			keys = append(keys, key)
		}
	}
	if len(keys) == 0 || len(keys) > maxKeys {
		return nil, fmt.Errorf("its answer has %d public signing keys; it must be a JSON Web Key Set with 1 to %d, "+
			"and an RSA key needs %d bits", len(keys), maxKeys, minRSABits)
	}
	return keys, nil
}

// callForJSON's errors have no word of the answer.
func callForJSON(web *relay.Outside, request *http.Request, limit int64, into any) error {
	request.Header.Set("Accept", "application/json")
	answer, err := web.Do(request)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		return fmt.Errorf("it answered with the status %d", answer.StatusCode)
	}
	text, err := io.ReadAll(io.LimitReader(answer.Body, limit))
	if err == nil && json.Unmarshal(text, into) != nil {
		return fmt.Errorf("its answer is not the expected JSON, or has over %d bytes", limit)
	}
	return err
}
