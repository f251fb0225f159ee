package httpguard_test

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/guard/httpguard"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

func (m mirrored) passesOnlyWhatIsAllowed(t *testing.T) {
	token := m.root(t).Token
	for _, header := range []string{
		"Impersonate-User", "Sudo", "Stripe-Account", "X-Hasura-Role", "X-HTTP-Method-Override", "X-Original-URL",
		"Remote-User", "Destination", "X_Request_Id", "X-Account", "X_Account", "X-Unheard-Of",
	} {
		q := request{line: "POST /", token: token, headers: []string{header + ": other"}}
		a := q.send(t, m.proxies[0], reason.Forbidden)
		if !strings.Contains(strings.ToLower(a.body), strings.ToLower(header)) {
			t.Errorf("the refusal of %s does not name it: %s", header, a.body)
		}
	}
	const form, json = "Content-Type: application/x-www-form-urlencoded", "Content-Type: application/json"
	long := strings.Repeat("x", 100_000)
	for _, q := range []request{
		{line: "POST /?_method=DELETE"}, {line: "POST /?a=b;%5FMethod=DELETE"}, {line: "POST /?+.method=DELETE"},
		{line: "GET /?sudo=admin"}, {line: "POST /", body: "_method=DELETE"},
		{line: "POST /", headers: []string{form}, body: "a=" + long + "&sudo=admin"},
		{line: "POST /", headers: []string{json}, body: `{"a": ["\"` + long + `{"], "\u005fmethod" : "DELETE"}`},
		{line: "POST /", headers: []string{"Content-Type: text/plain", "Connection: Content-Type"}, body: "sudo=admin"},
		upload("", "b", "_method", "DELETE"),
	} {
		for _, key := range []string{"", "refused"} {
			q.token, q.key = token, key
			q.send(t, m.proxies[0], reason.Forbidden)
		}
	}
	m.take(t, 0)
	request{line: "POST /", token: token, key: "refused"}.send(t, m.proxies[0], "")
	m.take(t, 1)

	for _, q := range []request{
		{line: "POST /?method=card&a=_method&_httpMethod=PUT"},
		{line: "POST /", headers: []string{"X-Shop-Till: 1, 2", "X-Account: " + account}},
		{line: "POST /", headers: []string{json}, body: `{"a": {"sudo": 1}, "b": "sudo", "n": 1.10}`},
		{line: "POST /", headers: []string{"Content-Type: text/plain"}, body: "sudo=\xff\r\n"},
		{line: "GET /", headers: []string{"Stripe-Version: 1", "X-Stainless-Os: Linux", "If-Match: *"}},
	} {
		q.token = token
		q.send(t, m.proxies[0], "")
		got := m.take(t, 1)[0]
		for _, line := range q.headers {
			if name, value, _ := strings.Cut(line, ": "); got.Header.Get(name) != value {
				t.Errorf("%s arrived as %q", line, got.Header.Values(name))
			}
		}
		want := strings.NewReplacer(" /?", " /v1?", " /", " /v1/").Replace(q.line)
		if got.Line != strings.TrimSuffix(want, "/") || got.Body != q.body {
			t.Errorf("%v arrived as %v", q, got)
		}
	}
}

func (m mirrored) masksNoData(t *testing.T) {
	token, body := m.root(t).Token, "application/json+for+"+account
	q := request{line: "GET /?header=Content-Type:application/json&body=" + body, token: token}
	if a := q.send(t, m.proxies[0], ""); a.header.Get("Content-Type") != "application/json" ||
		a.body != "application/json for "+account {
		t.Errorf("got %v", a)
	}
	// Nothing says whether this value is a secret, so neither it nor asterisks may be passed.
	file := filepath.Join(t.TempDir(), "headers")
	must.Do(t, os.WriteFile(file, []byte("X-Widget: "+account), 0o600))
	a := q.send(t, m.embed(t, httpguard.Config{CredentialFile: file}), reason.AnswerUnavailable)
	m.take(t, 2)
	if strings.Contains(fmt.Sprint(a), account) || !strings.Contains(a.body, "X-Widget") {
		t.Errorf("got %v", a)
	}
}

func (m mirrored) leadsLinksToItself(t *testing.T) {
	const outside = "/.rootfence/outside"
	token := m.root(t).Token
	for target, want := range map[string]string{
		"http://SELF/v1/next?a=b%20c#d": "/next?a=b%20c#d", "/v1/a%2Fb": "/a%2Fb", "//SELF/v1": "/",
		"/v1/": "/.rootfence/slash",
		"next": "/a/next", "?page=2": "/a/b?page=2", "https://API.example:443/v1/next": "/next",
		"/v10": outside, "/v1//host": outside, "/v1/../admin": outside, "../../admin": outside, "http://SELF/": outside,
		"https://SELF/v1/next": outside, "http://other.example/v1/next": outside, "//other.example": outside,
		`/\other.example`: outside, "http:other.example": outside, "http://SELF@other.example/v1/": outside,
	} {
		query := url.Values{"status": {"302"}, "header": {"Location:" + target, "Link:<" + target + `>; rel="next"`}}
		q := request{line: "GET /a/b?" + query.Encode(), token: token, key: target}
		for _, a := range []reply{q.send(t, m.proxies[0], ""), q.send(t, m.proxies[1], "")} {
			if a.status != 302 || a.header.Get("Location") != want ||
				a.header.Get("Link") != "<http://proxy"+want+`>; rel="next"` ||
				(a.header.Get("Rootfence-Location") != "") != (want == outside) ||
				(a.header.Get("Rootfence-Link") != "") != (want == outside) {
				t.Errorf("%s came as %d with %v", target, a.status, a.header)
			}
		}
		m.take(t, 1)
	}
	request{line: "GET " + outside, token: token}.send(t, m.proxies[0], reason.Forbidden)
	m.take(t, 0)
}
