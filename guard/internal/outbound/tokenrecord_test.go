package outbound

import (
	"bytes"
	"context"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/oauth2"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/test/must"
)

// issue gives a keeper a token as its endpoint would.
func issue(k *Keeper, token string, life time.Duration) {
	k.grant.fetching = make(chan struct{})
	k.fetch(k.grant, k.current, &oauth2.Token{AccessToken: token, Expiry: time.Now().Add(life)})
}

// lateRecord is a control group that takes that long to record a token, and so keeps it past its expiry.
func lateRecord(delay time.Duration) NoteFunc {
	expiries := map[string]time.Time{}
	return func(_ context.Context, r *apiv1.NoteSecretsRequest) (*apiv1.NoteSecretsResponse, error) {
		answer, tokens := &apiv1.NoteSecretsResponse{Salt: []byte("the salt")}, r.AccessTokens
		if tokens == nil {
			return answer, nil
		}
		if tokens.Next != nil {
			time.Sleep(delay)
			expiries[string(tokens.Next)] = time.Now().Add(time.Duration(tokens.LifeMs) * time.Millisecond)
		}
		for recorded, expiry := range expiries {
			isIt := func(known []byte) bool { return bytes.Equal(known, []byte(recorded)) }
			if time.Now().Before(expiry) && !slices.ContainsFunc(tokens.Known, isIt) {
				answer.Missing++
			}
		}
		return answer, nil
	}
}

func TestATokenThatWasRecordedLateStopsNobodyWhenItExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		witness, record := NewKeeper(slog.New(slog.DiscardHandler), nil), lateRecord(newsTimeout-time.Second)
		node, newEdge := sender(witness), sender(witness)
		node.NoteWith(record)
		newEdge.NoteWith(record)
		expiry := time.Now().Add(time.Hour)
		issue(node, "the-first-access-token", time.Hour)
		time.Sleep(time.Hour / 2)
		issue(node, "the-second-access-token", time.Hour)
		time.Sleep(time.Until(expiry) + time.Second)
		must.Do(t, must.Get(newEdge.Current().credential(nil)).MaskSecrets([]byte("an answer")))
	})
}

func TestATokenInUseIsRecordedAgainAfterEndSecrets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var released [][]byte
		node := sender(NewKeeper(slog.New(slog.DiscardHandler), nil))
		node.NoteWith(func(_ context.Context, r *apiv1.NoteSecretsRequest) (*apiv1.NoteSecretsResponse, error) {
			if next := r.AccessTokens.GetNext(); next != nil {
				released = slices.DeleteFunc(released, func(f []byte) bool { return bytes.Equal(f, next) })
			}
			return &apiv1.NoteSecretsResponse{Salt: []byte("the salt"), ReleasedTokens: slices.Clone(released)}, nil
		})
		issue(node, "the-first-access-token", time.Hour)
		issue(node, "the-second-access-token", time.Hour)
		former := fingerprintOfToken("the-first-access-token")
		released = [][]byte{former, fingerprintOfToken("the-second-access-token")}
		time.Sleep(newsLife)
		must.Do(t, must.Get(node.Current().credential(nil)).MaskSecrets([]byte("an answer")))
		if synctest.Wait(); len(released) != 1 || !bytes.Equal(released[0], former) {
			t.Errorf("%x are released, and only the former token should be", released)
		}
	})
}

func TestATokenThatIsIssuedAgainStaysMaskedForItsNewLife(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const token = "a-token-whose-life-slides"
		peer := NewKeeper(slog.New(slog.DiscardHandler), nil)
		node := sender(peer)
		for range 2 {
			issue(node, token, time.Hour)
			time.Sleep(35 * time.Minute)
		}
		if issue(peer, "the-peers-own-access-token", time.Hour); !masks(peer, token) {
			t.Error("the peer shows a token that the node still sends")
		}
	})
}
