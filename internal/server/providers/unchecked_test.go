package providers

import (
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-jose/go-jose/v4"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/must"
)

func signingKey(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(append(make([]byte, ed25519.SeedSize-1), seed))
}

var corpKey, strangersKey = signingKey(1), signingKey(2)

// disabled returns an event that is signed now, and expires in a minute.
func disabled(key ed25519.PrivateKey, id, who string) delivery { return padded(key, id, who, 0) }

// padded is disabled with that many spaces after the claims.
func padded(key ed25519.PrivateKey, id, who string, spaces int) delivery {
	encode, now := base64.RawURLEncoding.EncodeToString, time.Now().Unix()
	text := encode([]byte(`{"alg":"EdDSA","typ":"secevent+jwt"}`)) + "." + encode(fmt.Appendf(nil,
		`{"iss":"issuer","aud":"fence","jti":%q,"iat":%d,"exp":%d,"sub_id":{"format":"email","email":%q},
		"events":{"%saccount-disabled":{}}}%s`, id, now, now+60, who, risc, strings.Repeat(" ", spaces)))
	return delivery{token: text + "." + encode(ed25519.Sign(key, []byte(text)))}
}

// keysAt serves the provider's keys without a network.
func keysAt(r *Receiver, p *apiv1.Provider) { publish(r, p, corpKey) }

func publish(r *Receiver, p *apiv1.Provider, key ed25519.PrivateKey) {
	keys := []jose.JSONWebKey{{Key: key.Public()}}
	r.keys.source(p.KeysUrl).last.Store(&fetched{began: time.Now().Add(time.Hour), keys: keys})
}

func TestAnEventThatIsSignedAnewTakesOnlyAGenuineEarlierBound(t *testing.T) {
	const ada = "ada@example.com"
	p := proto.CloneOf(corp)
	p.EmailLabel = "owner"
	for name, c := range map[string]struct {
		key     ed25519.PrivateKey
		id, who string
		want    int64
	}{
		"the same event":  {corpKey, "1", ada, 101},
		"a forged one":    {strangersKey, "1", ada, 201},
		"another person":  {corpKey, "1", "bob@example.com", 201},
		"another event's": {corpKey, "2", ada, 201},
	} {
		// Whichever shard keeps the event is silent in one run.
		for _, silent := range []topology.GroupID{0, 2, 3} {
			t.Run(fmt.Sprint(name, " ", silent), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					s, stale, other := twoNodes(t)
					s.silent = silent
					err := stale.take(t.Context(), p.Name, disabled(c.key, c.id, c.who), nil)
					if !errors.Is(err, errStale) {
						t.Fatalf("without a lease it gets %v", err)
					}
					other.debts.save()
					other, s.silent = New(other.config), 0
					for _, shard := range s.layout.Shards {
						must.Do(t, other.BeforeRoot(t.Context(), shard))
					}
					s.newest = 200
					time.Sleep(10 * time.Minute) // The clock is synctest's, and the first token has expired.
					keysAt(other, p)
					anew := disabled(corpKey, "1", ada)
					must.Do(t, other.takeFrom(t.Context(), p, anew, func(p *apiv1.Provider) (*signal, error) {
						return other.readEvent(t.Context(), p, anew.token)
					}))
					s.wantReached(t, c.want)
				})
			})
		}
	}
}

// Only a first token that nobody can ever check, or that a flood has crowded out, proves nothing.
func TestARetryThatIsSignedAnewSparesLaterRootsIfItsFirstTokenCanBeChecked(t *testing.T) {
	const ada = "ada@example.com"
	p := proto.CloneOf(corp)
	p.EmailLabel = "owner"
	formerKey := signingKey(3)
	const atOnce = uncheckedAtOnce
	for name, c := range map[string]struct {
		// key signs the first token, and published is the provider's key then, if the node can get it.
		key, published ed25519.PrivateKey
		// formerURL is that of the keys, in the settings of the node that has no lease.
		formerURL string
		// padding and flood are the bytes added to the first token, and the number of others that came before it.
		padding, flood int
		want           int64
	}{
		"it is large":                     {key: corpKey, padding: maxToken * 2 / 3, flood: 1, want: 101},
		"its key has been replaced":       {key: formerKey, published: formerKey, want: 101},
		"it comes in a flood":             {key: corpKey, published: corpKey, flood: atOnce, want: 101},
		"it is forged":                    {key: strangersKey, published: corpKey, want: 201},
		"its key was at a former URL":     {key: formerKey, published: formerKey, formerURL: "former", want: 201},
		"no node has ever had its key":    {key: formerKey, want: 201},
		"it comes in a flood, and no key": {key: corpKey, flood: atOnce, want: 201},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, stale, other := twoNodes(t)
				then := proto.CloneOf(p)
				then.KeysUrl = c.formerURL
				stale.config.Cache.State().Providers[0] = then
				if c.published != nil {
					publish(stale, then, c.published)
				}
				for i := range c.flood {
					// Each stored token costs a sync, so the middle of the flood only uses up the allowance.
					if name := fmt.Sprint("flood-", i); i < 17 || i >= c.flood-17 {
						stale.leaveUnchecked(t.Context(), p, disabled(strangersKey, name, ada))
					} else if !stale.unchecked.covers(debt{Key: []byte(name)}) {
						t.Fatalf("the allowance has ended after %d tokens", i)
					}
				}
				if err := stale.take(t.Context(), p.Name, padded(c.key, "1", ada, c.padding), nil); !comesAgain(err) {
					t.Fatalf("without a lease it gets %v", err)
				}
				s.newest = 200
				time.Sleep(time.Minute) // The clock is synctest's.
				keysAt(other, p)
				anew := disabled(corpKey, "1", ada)
				must.Do(t, other.takeFrom(t.Context(), p, anew, func(p *apiv1.Provider) (*signal, error) {
					return other.readEvent(t.Context(), p, anew.token)
				}))
				s.wantReached(t, c.want)
			})
		})
	}
}

func TestNoShardIsGivenABearerToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, stale, _ := twoNodes(t)
		mux := http.NewServeMux()
		stale.Register(mux)
		request := httptest.NewRequest(http.MethodPost, RevokePath(corp.Name), nil)
		request.Header.Set("Authorization", "Bearer "+tokenOf("right", 0))
		if mux.ServeHTTP(httptest.NewRecorder(), request); len(s.fixed) == 0 || len(s.unchecked) > 0 {
			t.Errorf("the shards have %d bounds and %d tokens", len(s.fixed), len(s.unchecked))
		}
	})
}

func TestTheDebtsOfVersion5AreRead(t *testing.T) {
	_, node, _ := twoNodes(t)
	must.Do(t, os.WriteFile(node.debts.file, []byte(`{"2":["a2V5"]}`), 0o600))
	if owed := New(node.config).debts.owed[2]; len(owed) != 1 || string(owed[0].Key) != "key" {
		t.Errorf("it owes %v", owed)
	}
}

func TestLargeTokensUseUpTheAllowanceSooner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, stale, _ := twoNodes(t)
		stale.unchecked.limit.SetBurst(6)
		for i := range 6 {
			large := disabled(corpKey, fmt.Sprint(i), strings.Repeat("a", uncheckedUnit))
			stale.leaveUnchecked(t.Context(), corp, large)
		}
		if len(s.unchecked) != 3 {
			t.Errorf("%d are stored", len(s.unchecked))
		}
	})
}

func TestAKeyThatAnyNodeSeesBeforeItIsWithdrawnSparesLaterRoots(t *testing.T) {
	const ada = "ada@example.com"
	p, formerKey := proto.CloneOf(corp), signingKey(3)
	p.EmailLabel = "owner"
	for seer := range 2 {
		for want, signer := range map[int64]ed25519.PrivateKey{101: formerKey, 201: strangersKey} {
			synctest.Test(t, func(t *testing.T) {
				s, first, second := twoNodes(t)
				nodes := []*Receiver{first, second}
				first.config.Cache.State().Providers[0] = p
				first.leaveUnchecked(t.Context(), p, disabled(signer, "1", ada))
				s.newest = 200
				publish(nodes[seer], p, formerKey)
				nodes[seer].recheck(t.Context())

				time.Sleep(time.Minute) // The clock is synctest's.
				other, anew := nodes[1-seer], disabled(corpKey, "1", ada)
				keysAt(other, p)
				must.Do(t, other.takeFrom(t.Context(), p, anew, func(p *apiv1.Provider) (*signal, error) {
					return other.readEvent(t.Context(), p, anew.token)
				}))
				s.wantReached(t, want)
			})
		}
	}
}
