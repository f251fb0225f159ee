package providers

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/limits"
)

const (
	// maxToken bounds a token, and the body of a request.
	maxToken = 64 << 10
	// leeway is how far the provider's clock may be from a node's.
	leeway = time.Minute

	// The types keep an ID token or an access token of the same issuer from passing for an event.
	eventType      = "secevent+jwt"
	revocationType = "global-token-revocation+jwt"

	caep  = "https://schemas.openid.net/secevent/caep/event-type/"
	risc  = "https://schemas.openid.net/secevent/risc/event-type/"
	oauth = "https://schemas.openid.net/secevent/oauth/event-type/"
	// sessionRevoked is the one event that spares a person's other sessions.
	sessionRevoked = caep + "session-revoked"
)

// defaultEvents revoke, unless the provider's settings list others.
var defaultEvents = []string{
	sessionRevoked, oauth + "tokens-revoked",
	risc + "sessions-revoked", risc + "account-disabled", risc + "account-purged", risc + "credential-compromise",
}

var algorithms = []jose.SignatureAlgorithm{
	jose.RS256, jose.RS384, jose.RS512, jose.PS256, jose.PS384, jose.PS512,
	jose.ES256, jose.ES384, jose.ES512, jose.EdDSA,
}

var errTooLarge = refuse(http.StatusRequestEntityTooLarge, invalidRequest,
	"the token or the body has over %d bytes; send less", maxToken)

type claims struct {
	jwt.Claims
	SubID  *subject                   `json:"sub_id"`
	Events map[string]json.RawMessage `json:"events"`
}

// event is what is read of an event that revokes. Providers older than the standard put the subject here.
type event struct {
	Subject *subject `json:"subject"`
	// ReasonAdmin should have a text for each language.
	ReasonAdmin any `json:"reason_admin"`
}

func unauthorized(code, format string, args ...any) *refusal {
	return refuse(http.StatusUnauthorized, code, format, args...)
}

// verify checks all that the two kinds of token share. It returns claims with an error too, if the provider has
// signed them and meant them as a signal.
func (r *Receiver) verify(ctx context.Context, p *apiv1.Provider, text, wantType string) (*claims, error) {
	c, err := r.verifySignature(ctx, p, text, wantType)
	if err != nil {
		return c, err
	}
	return c, c.check(p, time.Now())
}

// verifySignature is verify without the check of the claims.
func (r *Receiver) verifySignature(ctx context.Context, p *apiv1.Provider, text, wantType string) (*claims, error) {
	if len(text) > maxToken {
		return nil, errTooLarge
	}
	token, err := jose.ParseSignedCompact(strings.TrimSpace(text), algorithms)
	if err != nil {
		return nil, unauthorized(invalidRequest, "the token is missing, or is not a JWT that is signed with RSA, "+
			"ECDSA or EdDSA; send one")
	}
	payload, err := r.keys.verify(ctx, p.KeysUrl, token)
	if err != nil {
		return nil, err
	}
	c := &claims{}
	malformed := json.Unmarshal(payload, c)
	kind := relay.TypeOf(token)
	// Providers older than the standard give their events no type of their own. No other token has events.
	untypedEvent := (kind == "jwt" || kind == "") && len(c.Events) > 0
	if kind != wantType && (!untypedEvent || wantType != eventType) {
		if kind != eventType && kind != revocationType && len(c.Events) == 0 {
			c = nil // Any user can get an ID token.
		}
		return c, unauthorized(invalidRequest, "the token's typ is %.60q; send one whose typ is %s", kind, wantType)
	}
	if malformed != nil {
		return c, unauthorized(invalidRequest, "the token's claims are malformed: %.200s", malformed.Error())
	}
	return c, nil
}

// signal has no labels yet. It is nil for nil claims.
func (c *claims) signal() *signal {
	if c == nil {
		return nil
	}
	return &signal{id: c.ID, issued: c.IssuedAt.Time()}
}

func (c *claims) isOld() bool { return time.Since(c.IssuedAt.Time()) > limits.SignalAge }

func (c *claims) check(p *apiv1.Provider, now time.Time) error {
	switch {
	case c.Issuer != p.Issuer:
		return unauthorized(invalidIssuer, "the token's iss is %.200q, which is not the provider's issuer", c.Issuer)
	case !slices.ContainsFunc(p.Audiences, c.Audience.Contains):
		return unauthorized(invalidAudience, "the token's aud is %.200q, which has none of the provider's audiences",
			strings.Join(c.Audience, " "))
	case c.ID == "" || c.IssuedAt == nil:
		return unauthorized(invalidRequest, "the token lacks jti or iat; send both")
	}
	if err := c.ValidateWithLeeway(jwt.Expected{Time: now}, leeway); err != nil {
		return unauthorized(invalidRequest, "the token has expired, or is not valid yet; send a new one, "+
			"and check the clocks (%v)", err)
	}
	return nil
}

// readEvent verifies a Security Event Token.
func (r *Receiver) readEvent(ctx context.Context, p *apiv1.Provider, text string) (*signal, error) {
	c, err := r.verify(ctx, p, text, eventType)
	if err != nil {
		return c.signal(), err
	}
	return c.readEvents(p)
}

// readEvents returns a signal with the subjects of all the events that revoke.
func (c *claims) readEvents(p *apiv1.Provider) (*signal, error) {
	s := c.signal()
	if len(c.Events) == 0 {
		return s, refuse(http.StatusBadRequest, invalidRequest, "the token has no events; send one")
	}
	if c.isOld() {
		s.before = c.IssuedAt.Time().Add(time.Second) // It is in whole seconds.
	}
	s.said = fmt.Appendf(nil, "%q", slices.Sorted(maps.Keys(c.Events)))
	revoking := p.Events
	if len(revoking) == 0 {
		revoking = defaultEvents
	}
	for _, uri := range revoking {
		if c.Events[uri] == nil {
			continue
		}
		var e event
		// A member of the wrong type leaves the rest, which may still name the person.
		_ = json.Unmarshal(c.Events[uri], &e)
		s.kind, s.note = path.Base(uri), cmp.Or(e.note(), s.note)
		s.add(p, uri == sessionRevoked, c.SubID, e.Subject)
	}
	if s.kind == "" {
		return s, nil
	}
	return s, s.checkSubject()
}

// note prefers English, and else takes the first language.
func (e *event) note() string {
	texts, _ := e.ReasonAdmin.(map[string]any)
	for _, language := range append([]string{"en"}, slices.Sorted(maps.Keys(texts))...) {
		if text, _ := texts[language].(string); text != "" {
			return text
		}
	}
	return ""
}

// readRevocation verifies a request of Global Token Revocation.
func (r *Receiver) readRevocation(ctx context.Context, p *apiv1.Provider, bearer string, body []byte) (*signal, error) {
	c, err := r.verify(ctx, p, bearer, revocationType)
	s := c.signal()
	// The token does not cover the body, so whoever finds an unused one can name anybody.
	switch {
	case err != nil:
		return s, err
	case c.Expiry == nil:
		return s, unauthorized(invalidRequest, "the token has no exp; send one that expires")
	case c.isOld():
		return s, unauthorized(invalidRequest, "the token has expired: its iat is over %.0f hours ago; send a new one",
			limits.SignalAge.Hours())
	}
	var request struct {
		SubID *subject `json:"sub_id"`
		// Subject is its name in earlier drafts.
		Subject *subject `json:"subject"`
	}
	if err := json.Unmarshal(body, &request); err != nil {
		return s, refuse(http.StatusBadRequest, invalidRequest, "the body is malformed: %.200s", err.Error())
	}
	s.kind, s.bearer = "global-token-revocation", true
	s.add(p, false, request.SubID, request.Subject)
	return s, s.checkSubject()
}
