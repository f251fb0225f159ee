package providers

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

var corp = &apiv1.Provider{Name: "corp", Issuer: "issuer", Audiences: []string{"fence"}}

// twoNodes returns receivers without a lease, which do not run. The first gives its debts to the second.
func twoNodes(t *testing.T) (s *twoShards, first, second *Receiver) {
	s = &twoShards{
		layout: mapOfTwoShards(topology.SixthVersion), newest: 100, unchecked: map[string][][]byte{},
		fixed: map[string]int64{}, reached: map[topology.GroupID]int64{},
	}
	state := control.InitialState(s.layout.Proto, access.NewKey())
	state.Providers = []*apiv1.Provider{corp}
	config := Config{
		Caller: s, Cache: must.Get(control.NewCache(state, t.TempDir(), topology.HighestVersion)),
		DataDir: t.TempDir(), Log: slog.New(slog.DiscardHandler),
	}
	second = New(config)
	config.DataDir, config.Share = t.TempDir(), func(_ context.Context, bound *pb.OwedBound) { second.Owe(bound) }
	return s, New(config), second
}

func bearing(token, body string) delivery { return delivery{token, body, true} }

func keysOf(d delivery) [][]byte { return [][]byte{d.key(corp)} }

func aboutAda(d delivery) *signal {
	return &signal{id: "1", labels: []*pb.SubjectLabel{{Name: "owner", Value: "ada"}}, deliveryKeys: keysOf(d)}
}

func (s *twoShards) wantReached(t *testing.T, want int64) {
	t.Helper()
	if s.reached[2] != want || s.reached[3] != want {
		t.Errorf("the bounds are %v, want %d", s.reached, want)
	}
}

func TestAnotherNodePaysForOneThatIsLostBeforeItMakesARoot(t *testing.T) {
	for silent := range 2 {
		synctest.Test(t, func(t *testing.T) {
			s, lost, other := twoNodes(t)
			shard := s.layout.Shards[silent]
			s.silent = shard.ID
			if _, err := lost.revoke(t.Context(), corp, aboutAda(delivery{})); err == nil {
				t.Fatal("the first delivery succeeded")
			}
			must.Do(t, other.BeforeRoot(t.Context(), s.layout.Shards[1-silent]))
			if err := other.BeforeRoot(t.Context(), shard); reason.Of(err) != reason.Unavailable {
				t.Errorf("a root at the silent shard gets %v", err)
			}
			s.silent = 0
			must.Do(t, other.BeforeRoot(t.Context(), shard))
			s.newest = 200
			must.Get(other.revoke(t.Context(), corp, aboutAda(delivery{})))
			s.wantReached(t, 101)
		})
	}
}

// The others cannot tell its retry from a first delivery, so revoking more is the only safe answer.
func TestAnEventThatNobodyHeardOfRevokesEveryLiveRoot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, lost, other := twoNodes(t)
		lost.debts.share, s.silent = func(context.Context, *pb.OwedBound) {}, s.layout.Shards[0].ID
		if _, err := lost.revoke(t.Context(), corp, aboutAda(delivery{})); err == nil {
			t.Fatal("the first delivery succeeded")
		}
		s.silent, s.newest = 0, 200
		must.Get(other.revoke(t.Context(), corp, aboutAda(delivery{})))
		if unaware, told := s.reached[2], s.reached[3]; unaware != 201 || told != 101 {
			t.Errorf("the shard that heard nothing has the bound %d, and the other %d", unaware, told)
		}
	})
}

func TestADeliveryThatIsGivenUpBeforeItsTurnHasItsBounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, busy, other := twoNodes(t)
		for _, turn := range busy.revoking {
			turn <- struct{}{}
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := busy.revoke(ctx, corp, aboutAda(delivery{})); err == nil {
			t.Fatal("the first delivery succeeded")
		}
		s.newest = 200
		must.Get(other.revoke(t.Context(), corp, aboutAda(delivery{})))
		s.wantReached(t, 101)
	})
}

// tokenOf returns a token that is issued after that long.
func tokenOf(signature string, after time.Duration) string {
	encode := base64.RawURLEncoding.EncodeToString
	claims := fmt.Appendf(nil, `{"iss":"issuer","aud":"fence","jti":"1","iat":%d}`, time.Now().Add(after).Unix())
	return encode([]byte(`{"alg":"EdDSA"}`)) + "." + encode(claims) + "." + encode([]byte(signature))
}

func TestAnUncheckedDeliveryBoundsOnlyItsOwnCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sent, early := bearing(tokenOf("right", 0), "ada"), bearing(tokenOf("right", time.Hour), "ada")
		for name, c := range map[string]struct {
			first, retry delivery
			want         int64
		}{
			"a copy":            {sent, sent, 101},
			"another signature": {bearing(tokenOf("wrong", 0), "ada"), sent, 201},
			"another body":      {bearing(sent.token, "bob"), sent, 201},
			"before its time":   {early, early, 201},
		} {
			t.Log(name)
			s, stale, other := twoNodes(t)
			if err := stale.take(t.Context(), corp.Name, c.first, nil); !errors.Is(err, errStale) {
				t.Fatalf("without a lease it gets %v", err)
			}
			s.newest = 200
			must.Get(other.revoke(t.Context(), corp, aboutAda(c.retry)))
			s.wantReached(t, c.want)
		}
	})
}

func TestOnlySoManyUncheckedDeliveriesAreStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, stale, _ := twoNodes(t)
		stale.unchecked.limit.SetBurst(3)
		for i := range 10 {
			stale.leaveUnchecked(t.Context(), corp, delivery{token: tokenOf(fmt.Sprint(i/2), 0)})
		}
		if want := 3 * len(s.layout.Shards); len(s.fixed) != want {
			t.Errorf("the shards have %d bounds, want %d", len(s.fixed), want)
		}
	})
}

func TestABearerTokensBoundIsOnlyForItsSubject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for who, want := range map[string]int64{"ada": 101, "bob": 201} {
			s, first, other := twoNodes(t)
			request := aboutAda(bearing("token", "ada"))
			request.bearer, s.silent = true, s.layout.Shards[0].ID
			if _, err := first.revoke(t.Context(), corp, request); err == nil {
				t.Fatal("the first delivery succeeded")
			}
			s.silent = 0
			must.Do(t, other.BeforeRoot(t.Context(), s.layout.Shards[0]))
			s.newest, request.labels[0].Value, request.deliveryKeys = 200, who, keysOf(bearing("token", who))
			must.Get(other.revoke(t.Context(), corp, request))
			s.wantReached(t, want)
		}
	})
}

func TestOnlyMissingKeysLeaveADeliveryUncheckedAtANodeWithALease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for cause, want := range map[error]int{io.ErrUnexpectedEOF: 0, context.Canceled: 0, errNoKeys: 2} {
			s, node, _ := twoNodes(t)
			err := node.takeFrom(t.Context(), corp, delivery{token: tokenOf("wrong", 0)},
				func(*apiv1.Provider) (*signal, error) { return nil, cause })
			if !errors.Is(err, cause) || len(s.fixed) != want {
				t.Errorf("after %v it gets %v, and the shards have %d bounds, want %d", cause, err, len(s.fixed), want)
			}
		}
	})
}
