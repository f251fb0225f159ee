package gate

import (
	"encoding/hex"
	"regexp"
	"testing"
)

func FuzzUnescapingEqualsItsPattern(f *testing.F) {
	escaped := regexp.MustCompile(`(?:%|\\u00)[2-7][[:xdigit:]]`)
	f.Add(`%72ft1\u005f%2572%1f%8a%2\u00%%41\u002`)
	f.Fuzz(func(t *testing.T, text string) {
		want := escaped.ReplaceAllStringFunc(text, func(code string) string {
			c, _ := hex.DecodeString(code[len(code)-2:]) // The pattern has checked it.
			return string(c)
		})
		if got := unescapeOnce(text); got != want {
			t.Fatalf("%q became %q, and should be %q", text, got, want)
		}
	})
}
