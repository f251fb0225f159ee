package rootindex

import (
	"testing"
	"unicode"

	"github.com/rootfence/rootfence/internal/wire/selector"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// The plain K is one: it is the canonical form of the Kelvin sign.
func TestEveryLetterThatHasAnotherSpellingIsKnown(t *testing.T) {
	for r := range unicode.MaxRune {
		spelled := string(r)
		canonical := selector.CanonicalNameAt(topology.FifthVersion, spelled)
		if canonical == spelled {
			continue
		}
		for _, labels := range []map[string]string{{canonical: "a"}, {"a": canonical}} {
			if !hasSpellings(labels) {
				t.Errorf("a list by %q would miss a root that was filed with %U", labels, r)
			}
		}
	}
	if hasSpellings(map[string]string{"team": "kitchen"}) {
		t.Error("a list by a plain label would read every root")
	}
}
