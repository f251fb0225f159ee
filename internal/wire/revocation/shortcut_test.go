package revocation

import (
	"encoding/base64"
	"testing"
)

// Sinks apply Blot to their logs, so the shortcut must never change what it returns.
func FuzzTheShortcutSkipsNoWebToken(f *testing.F) {
	const header = "eyJhbGciOiJFZERTQSJ9."
	spaces := []string{"", " ", "\t", "\n", "\r", "  ", " \r\n\t"}
	for _, before := range spaces {
		for _, inside := range spaces {
			f.Add("a.b "+header, before+"{"+inside+`"":0}`, ".c2ln and.more")
		}
	}
	f.Add("", "{}", ".")
	f.Fuzz(func(t *testing.T, before, claims, after string) {
		text := before + base64.RawURLEncoding.EncodeToString([]byte(claims)) + after
		if holdsWebToken(text) && !mayHoldWebToken(text) {
			t.Errorf("the shortcut skips %q", text)
		}
	})
}

func TestTheShortcutSkipsAGuardsHolder(t *testing.T) {
	if holder := "lock.ef3a9c.Cx71.5k~e~x~g"; mayHoldWebToken(holder) {
		t.Errorf("%q is given to the regular expression", holder)
	}
}
