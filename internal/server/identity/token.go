package identity

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"slices"
	"time"

	"github.com/go-jose/go-jose/v4"
	josejson "github.com/go-jose/go-jose/v4/json"
	"github.com/go-jose/go-jose/v4/jwt"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/reason"
)

// publishing is how long after a token is first seen its key is surely among the issuer's.
const publishing = 2 * time.Second

var algorithms = []jose.SignatureAlgorithm{
	jose.RS256, jose.RS384, jose.RS512, jose.PS256, jose.PS384, jose.PS512,
	jose.ES256, jose.ES384, jose.ES512, jose.EdDSA,
}

// callersTypes are the "typ" of the tokens that stand for a caller. Kubernetes sends none, and SPIFFE allows "JOSE".
var callersTypes = []string{"", "jwt", "jose", "at+jwt"}

// token is parsed, and not yet verified.
type token struct {
	jwt.Claims
	signed *jose.JSONWebSignature
	all    access.Claims
	hash   [sha256.Size]byte
}

func parse(text string) (*token, error) {
	if len(text) > access.MaxToken {
		return nil, reason.Unauthenticated.Errorf("the token has over %d bytes; have its issuer leave out some claims",
			access.MaxToken)
	}
	signed, err := jose.ParseSignedCompact(text, algorithms)
	t := &token{signed: signed, hash: access.Hash(text)}
	if err == nil {
		payload := signed.UnsafePayloadWithoutVerification()
		decoder := json.NewDecoder(bytes.NewReader(payload))
		decoder.UseNumber()
		// Unlike the standard decoder, go-jose's takes no "AUD" for "aud", and refuses a claim that comes twice.
		err = cmp.Or(josejson.Unmarshal(payload, &t.Claims), decoder.Decode(&t.all))
	}
	switch {
	case err != nil:
		return nil, reason.Unauthenticated.Errorf("the credential is neither an API key nor a JSON Web Token " +
			"that is signed with RSA, ECDSA or Ed25519; check that it is whole")
	case t.Subject == "" || t.Expiry == nil:
		return nil, reason.Unauthenticated.Errorf(`the token lacks "sub" or "exp"; send one that expires`)
	case t.all["events"] != nil:
		return nil, reason.Unauthenticated.Errorf("the token reports an event, such as a logout; send an ID token")
	case !slices.Contains(callersTypes, relay.TypeOf(signed)):
		return nil, reason.Unauthenticated.Errorf(`the token's "typ", %.60q, says that it has another purpose; `+
			"send an ID token", relay.TypeOf(signed))
	}
	return t, nil
}

// verify gives no verdict while a trust that would add to it lacks keys, since name, roles and labels could be wrong.
func (v *Verifier) verify(trusts []*apiv1.Trust, text string) (*access.Identity, error) {
	t, err := parse(text)
	if err != nil {
		return nil, err
	}
	who := &access.Identity{From: cmp.Or(t.NotBefore, t.IssuedAt).Time(), Until: t.Expiry.Time()}
	var refusal error = reason.Unauthenticated.Errorf("no trust has the token's issuer, %.200q, and one of its "+
		"audiences; `rootfence identity list` shows the trusts", t.Issuer)
	signatures := map[source]error{}
	for _, trust := range trusts {
		if trust.Issuer != t.Issuer || !t.Audience.Contains(trust.Audience) {
			continue
		}
		err, checked := signatures[sourceOf(trust)]
		if !checked {
			err = v.checkSignature(trust, t)
			signatures[sourceOf(trust)] = err
		}
		if reason.Of(err) == reason.Unavailable && new(access.Identity).Admit(trust, t.all) == nil {
			return nil, err
		}
		if err != nil {
			refusal = err
		} else if err := who.Admit(trust, t.all); err != nil {
			refusal = reason.Unauthenticated.Errorf("the trust %q does not accept the token: %v", trust.Name, err)
		}
	}
	if who.Name == "" {
		return nil, refusal
	}
	return who, nil
}

// checkSignature calls a token forged only by keys that are newer than it, since its issuer may have changed them.
// It goes by this node's clock alone.
func (v *Verifier) checkSignature(trust *apiv1.Trust, t *token) error {
	p, wanted := v.known(trust)
	if _, ok := relay.SignedBy(p.keys, t.signed); ok {
		return nil
	}
	nudge(wanted)
	if seen := v.doubted.firstSeen(t.hash); p.err != nil || p.asked.Before(seen.Add(publishing)) {
		return reason.Unavailable.Errorf("this node has not yet fetched the key of %s that signed the token; "+
			"try again, or have an operator run `rootfence status`", trust.Issuer)
	}
	return reason.Unauthenticated.Errorf("the token is not signed by any key of %s; get a new one", trust.Issuer)
}

// Expiry returns when a token says that it expires, or the zero time. It verifies nothing.
func Expiry(text string) time.Time {
	t, err := parse(text)
	if err != nil {
		return time.Time{}
	}
	return t.Expiry.Time()
}
