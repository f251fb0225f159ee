package outbound

import (
	"context"
	"fmt"
	"log/slog"
	"testing"

	"github.com/rootfence/rootfence/test/must"
)

type memoryStore struct{ note []byte }

func (s *memoryStore) Load() ([]byte, error) { return s.note, nil }

func (s *memoryStore) Save(note []byte) error {
	s.note = note
	return nil
}

func masks(k *Keeper, text string) bool {
	return string(must.Get(k.Current().credential(nil)).Mask([]byte(text))) != text
}

func TestAProxyWithManyFormerSecretsLearnsAnother(t *testing.T) {
	const peers = "a-secret-of-the-peer"
	passwordOf := func(n int) string { return fmt.Sprintf("the-password-%03d", n) }
	store := &memoryStore{}
	start := func() *Keeper {
		k := NewKeeper(slog.New(slog.DiscardHandler), nil)
		must.Do(t, k.Recall(store))
		return k
	}
	k := start()
	for n := range maxFormerValues + 1 {
		must.Get(k.Use("http://ada:"+passwordOf(n)+"@127.0.0.1", ""))
	}
	k.Hear(keeperOf(t, "X-Key: "+peers).note())
	if !masks(k, peers) || !masks(k, passwordOf(0)) {
		t.Error("it shows the peer's secret, or has forgotten one of its own")
	}
	if !masks(start(), peers) {
		t.Error("it shows the peer's secret after a restart")
	}
}

func TestAProxyWithNoCredentialAsksItsPeers(t *testing.T) {
	const former = "the-former-secret"
	peer := keeperOf(t, "X-Key: "+former)
	k := NewKeeper(slog.New(slog.DiscardHandler), func(_ context.Context, note []byte) ([][]byte, bool) {
		return [][]byte{peer.Hear(note)}, true
	})
	must.Get(k.Use("http://127.0.0.1", ""))
	if !masks(k, former) {
		t.Error("it shows a secret that another proxy knows")
	}
}
