package identity

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

type claims = map[string]any

// rig is a verifier that trusts one issuer, which hangs while it has no key.
type rig struct {
	*testing.T
	*Verifier
	key     atomic.Pointer[ed25519.PrivateKey]
	fetches atomic.Int64
}

func newKey() *ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil)
	return &key
}

func newRig(t *testing.T) *rig {
	t.Parallel()
	r := &rig{T: t}
	r.key.Store(newKey())
	issuer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		r.fetches.Add(1)
		if key := r.key.Load(); key != nil {
			_ = json.NewEncoder(w).Encode(jose.JSONWebKeySet{Keys: []jose.JSONWebKey{{Key: key.Public()}}})
		} else {
			<-t.Context().Done()
		}
	}))
	t.Cleanup(issuer.Close)
	state := &pb.ControlState{Trusts: []*apiv1.Trust{{
		Name: "staff", Issuer: issuerName, KeysUrl: issuer.URL, Audience: "fence", Subjects: []string{"user:*"},
		Claims: map[string]string{"groups": "on-call"}, NameClaim: "email", Roles: []string{"revoker"},
	}}}
	r.Verifier = New(func() *pb.ControlState { return state })
	var running sync.WaitGroup
	running.Go(func() { r.Verifier.Run(t.Context()) })
	t.Cleanup(running.Wait)
	return r
}

const issuerName = "the issuer"

func (r *rig) sign(key *ed25519.PrivateKey, changes claims) string {
	c := claims{
		"iss": issuerName, "aud": "fence", "sub": "user:1", "email": "ann@example.com",
		"groups": []string{"staff", "on-call"}, "iat": time.Now().Unix(), "exp": time.Now().Add(time.Hour).Unix(),
	}
	maps.Copy(c, changes)
	signer, _ := jose.NewSigner(jose.SigningKey{Algorithm: jose.EdDSA, Key: *key}, nil)
	token, err := jwt.Signed(signer).Claims(c).Serialize()
	if err != nil {
		r.Fatal(err)
	}
	return token
}

// check retries as a client does.
func (r *rig) check(token string) error {
	ctx, cancel := context.WithTimeout(r.Context(), 2*time.Minute)
	defer cancel()
	for {
		who, err := r.Verify(r.state(), token)
		if err == nil {
			return who.CheckTime(time.Now())
		}
		if reason.Of(err) != reason.Unavailable || !pause.For(ctx, 5*time.Millisecond) {
			return err
		}
	}
}

func TestOnlyTheTrustedTokensPass(t *testing.T) {
	r := newRig(t)
	if err := r.check(r.sign(r.key.Load(), nil)); err != nil {
		t.Fatal(err)
	}
	for _, change := range []claims{
		{"iss": "another"}, {"aud": "another"}, {"aud": []string{}, "AUD": "fence"}, {"sub": "robot:user:1"},
		{"groups": []string{"staff"}}, {"groups": nil}, {"email": nil}, {"email": "a\nb"}, {"email_verified": false},
		{"exp": nil}, {"exp": 1}, {"nbf": time.Now().Add(time.Hour).Unix()}, {"events": claims{}},
	} {
		if err := r.check(r.sign(r.key.Load(), change)); reason.Of(err) != reason.Unauthenticated {
			t.Errorf("with %v: %v", change, err)
		}
	}
}

func TestANewKeyIsFoundAndForgedTokensCauseFewFetches(t *testing.T) {
	began := time.Now()
	r := newRig(t)
	old := r.sign(r.key.Load(), nil)
	if err := r.check(r.sign(newKey(), nil)); reason.Of(err) != reason.Unauthenticated || r.check(old) != nil {
		t.Fatalf("a forged token: %v; a good one: %v", err, r.check(old))
	}
	r.key.Store(newKey())
	if err := r.check(r.sign(r.key.Load(), nil)); err != nil || reason.Of(r.check(old)) != reason.Unauthenticated {
		t.Errorf("by the new key: %v; by the withdrawn one: %v", err, r.check(old))
	}
	if got := r.fetches.Load(); got > 1+int64(time.Since(began)/fetchGap) {
		t.Errorf("%d fetches in %v", got, time.Since(began))
	}
}

func TestNoCallWaitsForAnIssuerThatHangs(t *testing.T) {
	r := newRig(t)
	key := r.key.Load()
	if err := r.check(r.sign(key, nil)); err != nil {
		t.Fatal(err)
	}
	r.key.Store(nil)
	for before := r.fetches.Load(); r.fetches.Load() == before; pause.For(t.Context(), 5*time.Millisecond) {
		if _, err := r.Verify(r.state(), r.sign(newKey(), nil)); reason.Of(err) != reason.Unavailable {
			t.Fatalf("a token by an unknown key: %v", err)
		}
	}
	if _, err := r.Verify(r.state(), r.sign(key, claims{"sub": "user:2"})); err != nil {
		t.Error(err)
	}
}

func TestANewKeyIsFoundWhateverTheIssuersClockSays(t *testing.T) {
	r := newRig(t)
	if err := r.check(r.sign(r.key.Load(), nil)); err != nil {
		t.Fatal(err)
	}
	r.key.Store(newKey())
	if err := r.check(r.sign(r.key.Load(), claims{"iat": nil})); err != nil {
		t.Error(err)
	}
}

func TestATokenForAnotherPurposeIsNoIdentity(t *testing.T) {
	for typ, passes := range map[jose.ContentType]bool{
		"JWT": true, "application/at+JWT": true, "global-token-revocation+jwt": false, "logout+jwt": false,
	} {
		key := jose.SigningKey{Algorithm: jose.EdDSA, Key: *newKey()}
		signer, _ := jose.NewSigner(key, new(jose.SignerOptions).WithType(typ))
		text, _ := jwt.Signed(signer).Claims(claims{"sub": "user:1", "exp": 1}).Serialize()
		if _, err := parse(text); (err == nil) != passes {
			t.Errorf("with the typ %s: %v", typ, err)
		}
	}
}
