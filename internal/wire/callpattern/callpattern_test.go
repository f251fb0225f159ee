package callpattern

import (
	"strings"
	"testing"
)

func TestMatches(t *testing.T) {
	for pattern, calls := range map[string]struct{ match, miss []string }{
		"POST /v1/mail/*": {
			match: []string{"POST /v1/mail/send", "POST /v1/mail/a/b", "POST /v1/%6Dail/a%2Fb", "POST /v1/mail/a/"},
			miss: []string{
				"GET /v1/mail/send", "post /v1/mail/send", "POST /v1/mail", "POST /v1/mailbox", "POST /V1/mail/a",
				"POST /v1/mail/../keys", "POST /v1/mail/%2e%2e/keys", "POST /v1/mail/%252e%252e%252fkeys",
				"POST /v1/mail/..;/keys", `POST /v1/mail/..\keys`, "POST /v1%2Fmail/a", "POST //v1/mail/a",
				"POST /v1/mail/%zz", "POST /v1/mail/%2525252e", "tool:POST /v1/mail/a", "POST", "",
				"POST /v1/mail/", "POST /v1/mail//", "POST /v1/mail/;x", "POST /v1/mail/%3F", "POST /v1/mail/%5C",
				"POST /v1/mail/%2F", "POST /v1/mail/%20", "POST /v1/mail/%23a",
			},
		},
		"POST /indexes/*/search": {
			match: []string{"POST /indexes/notes/search", "POST /indexes/a%20b/search"},
			miss: []string{
				"POST /indexes/a/b/search", "POST /indexes/a%2Fdocuments%3F/search", "POST /indexes/a%23/search",
				"POST /indexes//search", "POST /indexes/;a/search", "POST /indexes/a/search/more",
				"POST /indexes/a/search/",
			},
		},
		"GET /projects/a%2Fb/*": {match: []string{"GET /projects/a%2fb/1"}, miss: []string{"GET /projects/a/b/1"}},
		"* /*":                  {match: []string{"GET /", "PUT /a/b"}, miss: []string{"tool:a", "tool:a /b", "GET a"}},
		"POST /models/*:count":  {match: []string{"POST /models/m:count"}, miss: []string{"POST /models/m:count:tune"}},
		"tool:read_*": {
			match: []string{"tool:read_", "tool:read_a/b"}, miss: []string{"tool:unread_a", "read_a"},
		},
		"tool:a*b*b":  {match: []string{"tool:abb", "tool:a-b-b-b"}, miss: []string{"tool:ab", "tool:abbc"}},
		"tool:search": {match: []string{"tool:search"}, miss: []string{"tool:search2", "tool:Search"}},
	} {
		if parsed, err := Parse(pattern); parsed != pattern || err != nil {
			t.Errorf("%q is parsed as %q, %v", pattern, parsed, err)
		}
		for want, list := range map[bool][]string{true: calls.match, false: calls.miss} {
			for _, call := range list {
				if Matches(pattern, call) != want {
					t.Errorf("%q matches %q: %t", pattern, call, !want)
				}
			}
		}
	}
}

func TestParse(t *testing.T) {
	if got, err := ParseAll([]string{" post  /b ", "GET /a", "POST /b"}); strings.Join(got, "|") != "GET /a|POST /b" {
		t.Errorf("got %q, %v", got, err)
	}
	for _, slip := range []string{
		"", "*", "/v1/*", "POST", "POST v1", "tool:", "tool: a", "POST /a b", "POST /a?b=c", "GET /a/{id}", "GET /a/**",
		"GET /a,GET /b", "tool:a,tool:b", "GET,POST /a", "GET /a/../b", "GET /%zz", "GET /é", "POST https://a.example/",
		"GET /" + strings.Repeat("a", MaxLength),
	} {
		if got, err := Parse(slip); err == nil {
			t.Errorf("%q is taken as %q", slip, got)
		}
	}
}
