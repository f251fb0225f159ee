package httpguard

import (
	"slices"
	"testing"
)

func TestALocationsSpellingsAreThoseOfCommonClients(t *testing.T) {
	for _, c := range []struct{ client, location, sent string }{
		{"urllib3", "/a[1]?expand[]=%7e", "/a%5B1%5D?expand%5B%5D=%7E"},
		{"requests", "/a[1]?expand[]=%7e", "/a%5B1%5D?expand%5B%5D=~"},
		{"fetch", "/a?", "/a"},
	} {
		if got := spellings(c.location); !slices.Contains(got, c.sent) {
			t.Errorf("%s follows %s to %s, which is not among %q", c.client, c.location, c.sent, got)
		}
	}
	if got := spellings("/orders?page=2"); len(got) != 1 {
		t.Errorf("a plain location would be noted as %q", got)
	}
}
