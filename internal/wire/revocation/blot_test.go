package revocation_test

import (
	"strings"
	"testing"

	"github.com/rootfence/rootfence/internal/wire/revocation"
)

func TestBlottedTextsKeepTheirLengthsAndStayDifferent(t *testing.T) {
	seen := map[string]bool{}
	for _, secret := range []string{strings.Repeat("x", 32), strings.Repeat("y", 32), strings.Repeat("x", 300)} {
		text := "worker rft1_" + secret + " of many"
		got := revocation.Blot(text)
		if len(got) != len(text) || seen[got] || strings.Contains(got, secret[:4]) || revocation.Reason(got) != got {
			t.Errorf("%q became %q", text, got)
		}
		seen[got] = true
	}
}
