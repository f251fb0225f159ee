package secreturl

import "testing"

func TestHide(t *testing.T) {
	for address, want := range map[string]string{
		"":                                     "",
		"127.0.0.1:7000":                       "127.0.0.1:7000",
		"https://api.example":                  "https://api.example",
		"https://api.example:8443/api/v2.1/":   "https://api.example:8443/api/v2.1/",
		"https://api.example/resolve?code=KEY": "https://api.example/resolve?HIDDEN",
		"https://user:word@api.example/v1":     "https://HIDDEN@api.example/v1",
		"https://api.example/bot123:AAF/send":  "https://api.example/HIDDEN/send",
		"https://api.example/sesame-sesame":    "https://api.example/HIDDEN",
		"https://api.example/v1;key=a":         "https://api.example/HIDDEN",
		"https://api.example/v1#key":           "https://api.example/v1",
		"https://user:wo rd@api.example":       "HIDDEN",
		"user:word@api.example":                "HIDDEN",
	} {
		if got := Hide(address); got != want || Hide(got) != got {
			t.Errorf("%q is shown as %q, and that as %q; want %q", address, got, Hide(got), want)
		}
	}
}
