package ident_test

import (
	"strings"
	"testing"

	"github.com/rootfence/rootfence/ident"
)

func TestCarriersRoundTrip(t *testing.T) {
	for _, name := range []string{"r", "team/a/1", "näme", strings.Repeat("x", ident.MaxRootName)} {
		want := ident.Carrier{Birth: ident.NewRoot(name, 1<<32-1), Ordinal: 7}
		if got, err := ident.ParseCarrier(want.String()); err != nil || got != want {
			t.Errorf("%s came back as %s, %v", want, got, err)
		}
		got := ident.CarrierFromKey(want.Key())
		if got != want || got.Birth.Name() != name || got.Home() != ident.SlotOf(name) {
			t.Errorf("the key of %s came back as %s", want, got)
		}
	}
}

func TestACarrierHasOneSpelling(t *testing.T) {
	for _, id := range []string{
		"", "r", "r/1", "/1/1", "r/0/1", "r/1/0", "r/01/1", "r/1/+1", "r/1/1 ", "r/1/4294967296",
		strings.Repeat("x", 129) + "/1/1",
	} {
		if got, err := ident.ParseCarrier(id); err == nil {
			t.Errorf("%q was read as %s", id, got)
		}
	}
}

// Slots decide where stored data lives, so they can never change.
func TestSlotsAreFixed(t *testing.T) {
	if got := ident.SlotOf("abc"); got != 0xba78 {
		t.Fatalf("got %#x", got)
	}
}

func TestAcceptanceIDsRoundTrip(t *testing.T) {
	partition, sequence, err := ident.ParseAcceptanceID(ident.AcceptanceID("my-mail.3", 12))
	if err != nil || partition != "my-mail.3" || sequence != 12 {
		t.Fatalf("got %q, %d, %v", partition, sequence, err)
	}
}
