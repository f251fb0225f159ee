package sinkapi

import (
	"testing"
	"testing/synctest"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/server/traffic"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

// A flooding root's calls are refused before their tokens are verified.
func TestAForgedTokenInAFloodCountsForNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keyring := func(master string) *token.Keyring {
			return &token.Keyring{Generation: 1, Active: 1, Masters: map[uint16][]byte{1: []byte(master)}}
		}
		ours, root := keyring("the cluster's"), ident.NewRoot("flooder", 1)
		s := &Server{config: Config{Keyring: ours}, traffic: traffic.NewRecorder()}
		h := s.host("pay", nil, "")
		h.excess.note(sink.RootFull, root, nil)
		flood := func(keys *token.Keyring, carrier ident.Carrier, calls int) {
			for range calls {
				err := h.identify(&parser{}, sink.Commit, keys.Mint(carrier, []string{"pay"}), "key", "", &sink.Op{})
				if reason.Of(err) != reason.Overloaded {
					t.Fatalf("a call in a flood got %v", err)
				}
			}
		}
		flood(ours, ident.Carrier{Birth: root, Ordinal: 1}, 3)
		flood(keyring("another"), ident.Carrier{Birth: root, Ordinal: 2}, 100)
		top := s.Traffic(&apiv1.GetTopRequest{})
		if len(top.Carriers) != 1 || top.Carriers[0].Carrier != "flooder/1/1" || top.Roots[0].Refusals != 3 {
			t.Errorf("got %v, want only the first carrier's 3 refusals", top)
		}
	})
}
