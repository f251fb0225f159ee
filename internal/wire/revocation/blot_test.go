package revocation_test

import (
	"strings"
	"testing"

	"github.com/rootfence/rootfence/internal/wire/revocation"
)

func TestBlottedTextsKeepTheirLengthsAndStayDifferent(t *testing.T) {
	seen := map[string]bool{}
	for _, secret := range []string{strings.Repeat("x", 32), strings.Repeat("y", 32), strings.Repeat("x", 300)} {
		text := "worker rft1_" + secret + ".pay~" + secret[:22] + " of many"
		got := revocation.Blot(text)
		if len(got) != len(text) || seen[got] || strings.Contains(got, secret[:4]) || revocation.Reason(got) != got {
			t.Errorf("%q became %q", text, got)
		}
		seen[got] = true
	}
}

func TestABlottedWebTokenKeepsOnlyItsHeaderAndLength(t *testing.T) {
	const start = "POST /jobs/eyJhbGciOiJFZERTQSJ9."
	seen := map[string]bool{}
	for _, signature := range []string{"c2lnbmF0dXJl", "YW5vdGhlcg00"} {
		text := start + "eyJzdWIiOiJhZGEifQ." + signature + "/status"
		got := revocation.Blot(text)
		if len(got) != len(text) || seen[got] || !strings.HasPrefix(got, start+"…") ||
			strings.Contains(got, signature) || !strings.HasSuffix(got, "/status") ||
			revocation.Blot(got) != got || revocation.BlotOwn(text) != text {
			t.Errorf("%q became %q", text, got)
		}
		seen[got] = true
	}
}

func TestOnlyARealSecretIsRefusedOrAlteredInAnID(t *testing.T) {
	claims, mac := "rft1_"+strings.Repeat("A", 26), strings.Repeat("b", 22)
	for _, id := range []string{
		"TKuqxrfk_h2C5-Tph1bjZpcP7c2__AEg7xwMAMMXebA", "rfk_" + strings.Repeat("0", 32), claims + "." + mac,
		"page.eyJzdWIiOiJhZGEifQ.2",
	} {
		if revocation.CheckNoSecret("it", id) != nil || revocation.Blot(id) != id || revocation.Reference(id) != id {
			t.Errorf("%q is taken for a secret", id)
		}
	}
	for _, secret := range []string{
		"rfk_" + strings.Repeat("0", 64), claims + ".pay~" + mac, claims + ".pay%7E" + mac + ".0123abcd",
		"eyJhbGciOiJFZERTQSJ9.eyJzdWIiOiJhZGEifQ.c2lnbmF0dXJl",
	} {
		if revocation.CheckNoSecret("it", secret) == nil || revocation.CheckNoSecret("it", "job"+secret+"-1") == nil {
			t.Errorf("%q passes", secret)
		}
	}
}
