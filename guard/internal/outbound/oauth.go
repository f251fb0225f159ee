package outbound

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/oauth2"
	"golang.org/x/oauth2/clientcredentials"
)

const (
	fetchTimeout = 5 * time.Second
	// fetchEvery keeps failures, and agents that provoke a 401, from flooding the token endpoint.
	fetchEvery = time.Second
	// renewalPatience is how long requests wait for a token to replace one that got a 401. Any agent may be
	// able to provoke that, and the token may still be good for the others.
	renewalPatience = 250 * time.Millisecond
	// assumedLife is for a token that comes with no expiry.
	assumedLife = time.Hour
	maxToken    = 16 << 10
)

var errNoToken = fmt.Errorf("%w: the proxy has no OAuth token for it, and the node's log says why", ErrNotSent)

// grant is the state of the tokens for one set of OAuth settings. The Keeper's lock guards it.
type grant struct {
	renewAt, expiry, tried time.Time
	// expiries has those of the tokens that may still be valid.
	expiries []time.Time
	// fetching is closed when the try that is under way ends. It is nil if there is none.
	fetching chan struct{}
	// brief is closed then too, or after renewalPatience.
	brief chan struct{}
	// untold is a token of which no peer has heard. The next try takes it, or unused ones would push out the used.
	untold *oauth2.Token
}

func bearer(token string) entry { return entry{"Authorization", "Bearer " + token, secret} }

// LacksToken reports that the file asks for an OAuth token, and none could be had. No request is then sent.
func (s *Secrets) LacksToken() bool { return s.token == "" && s.file.settings[oauthURL] != "" }

// renew begins to fetch a token if one is due. It returns what to wait for, unless the present one will do meanwhile.
func (k *Keeper) renew() <-chan struct{} {
	g, now := k.grant, time.Now()
	if k.current.file.settings[oauthURL] == "" {
		return nil
	}
	if k.current.token != "" && now.After(g.expiry) {
		k.publish(k.current.file, "")
	}
	// An agent that provokes 401s must not push a token that is still valid out of those that are masked.
	g.expiries = slices.DeleteFunc(g.expiries, now.After)
	usable := k.current.token != "" && (!k.current.rejected.Load() || len(g.expiries) >= maxFormerTokens)
	if g.fetching == nil && (!usable || now.After(g.renewAt)) && now.Sub(g.tried) >= fetchEvery {
		g.fetching, g.brief = make(chan struct{}), make(chan struct{})
		go k.fetch(g, k.current, g.brief, g.untold)
	}
	switch {
	case usable || g.fetching == nil:
		return nil
	case k.current.token != "":
		return g.brief
	}
	return g.fetching
}

func (k *Keeper) fetch(g *grant, s *Secrets, brief chan struct{}, token *oauth2.Token) {
	release := sync.OnceFunc(func() { close(brief) })
	defer release()
	defer time.AfterFunc(renewalPatience, release).Stop()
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
	life := assumedLife
	if !token.Expiry.IsZero() {
		life = time.Until(token.Expiry)
	}
	expiry := time.Now().Add(life)
	k.live.add(token.AccessToken, time.Until(expiry.Add(tokenGrace)))
	if g.untold = nil; !k.announce() || !k.recordToken(token.AccessToken, expiry) {
		g.untold = token
		return
	}
	if g != k.grant {
		return // The file has changed meanwhile.
	}
	// The pause begins with the try, so that it cannot outlast a token that lives for a second.
	g.tried, g.renewAt, g.expiry = began, began.Add(life/2), began.Add(life)
	if token.AccessToken != k.current.token {
		g.expiries = append(g.expiries, g.expiry)
	}
	k.publish(k.current.file, token.AccessToken)
	// An endpoint may give the same token again.
	k.current.rejected.Store(false)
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
