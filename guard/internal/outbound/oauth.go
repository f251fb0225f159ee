package outbound

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/oauth2"
	"golang.org/x/oauth2/clientcredentials"

	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/onloop"
)

const (
	fetchTimeout = 5 * time.Second
	// fetchEvery keeps failures, and agents that provoke a 401, from flooding the token endpoint.
	fetchEvery = time.Second
	// renewalPatience is how long requests wait for a token to replace one that got a 401. Any agent may be
	// able to provoke that, and the token may still be good for the others.
	renewalPatience = 250 * time.Millisecond
	// tellingPatience is the longest wait for a token that has come, while the other proxies hear of it.
	tellingPatience = tellTimeout + 2*newsWait + renewalPatience
	// assumedLife is for a token that comes with no expiry.
	assumedLife = time.Hour
	maxToken    = limits.AccessTokenSize
	// A 401 brings no new token once the proxy has maxOwnTokens that are valid, or the service has maxLiveTokens.
	// An agent that provokes 401s thus leaves room in the cluster's record for the tokens that are due.
	maxOwnTokens, maxLiveTokens = 8, limits.AccessTokens / 4
)

var errNoToken = fmt.Errorf("%w: the proxy has no OAuth token for it, and the node's log says why", ErrNotSent)

// grant is the state of the tokens for one set of OAuth settings. The Keeper's lock guards it.
type grant struct {
	settings map[string]string
	// token is "" unless one may be sent. rejected is set when an upstream answers it with 401.
	token    string
	rejected *rejection
	// refusal is why the cluster has refused to record the last token, or nil.
	refusal error

	renewAt, expiry, tried time.Time
	// expiries has those of the tokens that may still be valid.
	expiries []time.Time
	// fetching is closed when the try that is under way ends. It is nil if there is none.
	fetching chan struct{}
	// brief is closed then too, or after renewalPatience.
	brief <-chan struct{}
	// telling is open while a different token has come and only waits for its first use, for tellingPatience at most.
	telling <-chan struct{}
	// untold is a token of which no peer has heard. The next try takes it, or unused ones would pile up.
	untold *oauth2.Token
}

// rejection is set when an upstream answers a token with 401.
type rejection struct {
	atomic.Bool
	// unproved is set first if that answer had neither a length nor chunks. Such a body leaves its permit open.
	unproved atomic.Bool
}

func bearer(token string) entry { return entry{"Authorization", "Bearer " + token, secret} }

// LacksToken reports that the file asks for an OAuth token, and none could be had. No request is then sent.
func (s *Secrets) LacksToken() bool { return s.token == "" && s.file.settings[oauthURL] != "" }

// grantFor returns the one grant of a file's settings.
func (k *Keeper) grantFor(f file) *grant {
	if at := slices.IndexFunc(k.grants, func(g *grant) bool { return maps.Equal(g.settings, f.settings) }); at >= 0 {
		return k.grants[at]
	}
	isSpent := func(g *grant) bool {
		return g != k.grant && g.fetching == nil && time.Now().After(g.expiry) && time.Since(g.tried) > time.Minute
	}
	g := &grant{settings: f.settings}
	k.grants = append(slices.DeleteFunc(k.grants, isSpent), g)
	return g
}

// renew is renewGrant for the present file, and gives up the lock while it waits.
// A token that got a 401 may still be good, so a request waits only briefly for the next. See IsBeingReplaced.
// It waits on for one that has come if another 401 would leave its permit open, since it could not be sent again.
func (k *Keeper) renew() {
	g := k.grant
	if done := k.renewGrant(g, k.current); done != nil {
		if k.await(done); g.token != "" && g.rejected.unproved.Load() {
			k.await(g.telling)
		}
	}
}

// IsBeingReplaced reports that the token has got a 401, and that the next is in use or about to be. If a request is
// then sent with it and gets a 401 too, it should be sent again after AwaitReplacement.
func (s *Secrets) IsBeingReplaced(call *onloop.Call) bool {
	if s.rejected == nil || !s.rejected.Load() {
		return false
	}
	call.Leave()
	s.keeper.mu.Lock()
	defer s.keeper.mu.Unlock()
	g := s.keeper.grant
	return isOpen(g.brief) || isOpen(g.telling) || g.token != "" && g.token != s.token
}

func isOpen(done <-chan struct{}) bool {
	select {
	case <-done:
		return false
	default:
		return done != nil
	}
}

// AwaitReplacement returns when a token that the endpoint has given may be sent, or after tellingPatience.
func (k *Keeper) AwaitReplacement() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.await(k.grant.brief)
	k.await(k.grant.telling)
}

// renewGrant begins to fetch a token with the secrets if one is due.
// It returns what to wait for, unless the present one will do meanwhile.
func (k *Keeper) renewGrant(g *grant, s *Secrets) <-chan struct{} {
	now := time.Now()
	if g.settings[oauthURL] == "" {
		return nil
	}
	if g.token != "" && now.After(g.expiry) {
		g.token = ""
		k.publish(k.current.file)
	}
	g.expiries = slices.DeleteFunc(g.expiries, now.After)
	hasRoom := len(g.expiries) < maxOwnTokens && len(k.live) < maxLiveTokens
	usable := g.token != "" && (!g.rejected.Load() || !hasRoom)
	if g.fetching == nil && (!usable || now.After(g.renewAt)) && now.Sub(g.tried) >= fetchEvery {
		brief, end := context.WithTimeout(context.Background(), renewalPatience)
		untold := g.untold
		g.fetching, g.brief = make(chan struct{}), brief.Done()
		go func() {
			defer end()
			k.fetch(g, s, untold)
		}()
	}
	switch {
	case usable || g.fetching == nil:
		return nil
	case g.token != "":
		return g.brief
	}
	return g.fetching
}

func (k *Keeper) fetch(g *grant, s *Secrets, token *oauth2.Token) {
	began := time.Now()
	var err error
	if !token.Valid() {
		token, err = s.fetchToken()
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	defer func() {
		close(g.fetching)
		g.fetching = nil
	}()
	if g.tried = time.Now(); err != nil {
		k.log.Error("the OAuth token endpoint gave no token; check the credential file", "err", err)
		return
	}
	if token.AccessToken != g.token {
		telling, end := context.WithTimeout(context.Background(), tellingPatience)
		defer end()
		g.telling = telling.Done()
	}
	life := assumedLife
	if !token.Expiry.IsZero() {
		life = time.Until(token.Expiry)
	}
	expiry := time.Now().Add(life)
	k.live.add(token.AccessToken, time.Until(expiry.Add(tokenGrace)))
	if g.untold = nil; !k.announce() || !k.recordToken(g, token.AccessToken, expiry) {
		g.untold = token
		return
	}
	// The pause begins with the try, so that it cannot outlast a token that lives for a second.
	g.tried, g.renewAt, g.expiry = began, began.Add(life/2), began.Add(life)
	if token.AccessToken != g.token {
		g.token, g.rejected, g.expiries = token.AccessToken, new(rejection), append(g.expiries, g.expiry)
	}
	// An endpoint may give the same token again.
	g.rejected.Store(false)
	k.publish(k.current.file)
}

// fetchToken's error is fit for the log.
func (s *Secrets) fetchToken() (*oauth2.Token, error) {
	settings := s.file.settings
	config := clientcredentials.Config{
		TokenURL: settings[oauthURL], ClientID: settings[oauthID], ClientSecret: settings[oauthSecret],
		Scopes: strings.Fields(settings[oauthScope]),
	}
	if audience := settings[oauthAudience]; audience != "" {
		config.EndpointParams = url.Values{"audience": {audience}}
	}
	// A redirect could take the client's secret to another host.
	client := &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	ctx, cancel := context.WithTimeout(context.WithValue(context.Background(), oauth2.HTTPClient, client), fetchTimeout)
	defer cancel()
	token, err := config.Token(ctx)
	if refusal, ok := errors.AsType[*oauth2.RetrieveError](err); ok {
		// The rest of the answer may quote the secret.
		code := strings.ReplaceAll(refusal.ErrorCode, config.ClientSecret, "*")
		return nil, fmt.Errorf("it answered %d %.40q", refusal.Response.StatusCode, code)
	} else if err != nil {
		return nil, err
	}
	// Apigee calls a bearer token "BearerToken".
	isBearer := token.Type() == "Bearer" || strings.EqualFold(token.Type(), "BearerToken")
	if !isBearer || token.AccessToken == "" || len(token.AccessToken) > maxToken ||
		!httpguts.ValidHeaderFieldValue(token.AccessToken) {
		return nil, fmt.Errorf("its answer is not a bearer token of up to %d bytes", maxToken)
	}
	return token, nil
}
