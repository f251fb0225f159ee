package httpguard_test

import (
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

func TestTheAPINeverGetsATokenThatStandsForItsKey(t *testing.T) {
	t.Parallel()
	var seen sync.Map
	r := newRig(t, http.HandlerFunc(func(_ http.ResponseWriter, q *http.Request) {
		body, _ := io.ReadAll(q.Body)
		seen.Store(fmt.Sprint(q.RequestURI, q.Header, string(body)), true)
	}), false)
	r.observe(t)
	root := r.root(t)
	basic := base64.StdEncoding.EncodeToString([]byte(root.Token + ":"))
	taken := []string{"Authorization: Basic " + basic, "Authorization: token " + root.Token, "X-Api-Key: " + root.Token}
	for _, header := range taken {
		q := request{line: "POST /orders", key: fmt.Sprint(len(header)), headers: []string{header}}
		if got := q.settled(t, r.proxies[0]); got.outcome() != "committed" {
			t.Errorf("%.25s got %v", header, got)
		}
	}
	misplaced := func() {
		t.Helper()
		for _, q := range []request{
			{line: "POST /orders?key=" + strings.Replace(root.Token, "_", "%5F", 1)},
			{line: "POST /orders", headers: []string{"Cookie: session=" + basic}},
			{line: "POST /orders", body: "text=hello&token=" + root.Token},
			{line: "POST /orders", body: fmt.Sprintf(`{"text": "%0100000d", "key": %q}`, 0, root.Token)},
		} {
			q.send(t, r.proxies[0], reason.Unauthenticated)
		}
		for _, q := range []request{
			{line: "POST /orders?key=" + root.Token},
			{line: "POST /orders/" + root.Token},
			{line: "POST /orders", headers: []string{"User-Agent: " + basic}},
		} {
			q.token, q.key = root.Token, "k"
			q.send(t, r.proxies[0], reason.Invalid)
		}
	}
	misplaced()
	// The proxy now reads a body before it sends it.
	r.set(t, &apiv1.ProxySettings{Allow: []string{"POST /orders", "POST /orders/*"}})
	misplaced()
	root.Revoke()
	for _, header := range taken {
		request{line: "POST /orders", headers: []string{header}}.send(t, r.proxies[0], reason.Revoked)
	}
	seen.Store(fmt.Sprint(r.ledger(t, root)), true)
	macs := root.Token[strings.IndexByte(root.Token, '~'):]
	for text := range seen.Range {
		if strings.Contains(text.(string), macs) || strings.Contains(text.(string), basic) {
			t.Errorf("the token is in %.300s", text)
		}
	}
}

func TestTheRootPathIsTheUpstreamsURLAsItWasWritten(t *testing.T) {
	t.Parallel()
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
		w.Header().Set("Content-Location", q.RequestURI)
		fmt.Fprint(w, q.RequestURI)
	}), false)
	token := r.root(t).Token
	check := func(asked, want, link string) {
		t.Helper()
		got := request{line: "GET " + asked, token: token}.send(t, r.proxies[0], "")
		if got.body != want || got.header.Get("Content-Location") != link {
			t.Errorf("%s got %v, want %s", asked, got, want)
		}
	}
	check("/?a=b", "/v1?a=b", "/?a=b")
	check("/.rootfence/slash?a=b", "/v1/?a=b", "/.rootfence/slash?a=b")
	check("/a/", "/v1/a/", "/a/")
	r.set(t, &apiv1.ProxySettings{Upstream: r.upstream.URL + "/v2/"})
	check("/", "/v2/", "/")
	check("/.rootfence/slash", "/v2/", "/")
}

// The proxy cannot tell a link from data. But a client sends the user of a URL only with that URL.
func TestATokenInTheProxysURLFollowsNoLinkInABody(t *testing.T) {
	t.Parallel()
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
		if q.URL.Path == "/v1/items" {
			fmt.Fprint(w, "http://", q.Host, "/v1/next")
		} else {
			fmt.Fprintf(w, "it has %q", q.Header.Get("Authorization")+q.Header.Get("Rootfence-Token"))
		}
	}), false)
	get := func(url string) (body string) {
		localtest.Eventually(t, func() error {
			q := must.Get(http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil))
			response, err := http.DefaultClient.Do(q)
			must.Do(t, err)
			defer response.Body.Close()
			if body = string(must.Get(io.ReadAll(response.Body))); response.StatusCode != http.StatusOK {
				return errors.New(body)
			}
			return nil
		})
		return body
	}
	link := get(strings.Replace(r.proxies[0], "://", "://"+r.root(t).Token+"@", 1) + "/items")
	if link != r.upstream.URL+"/v1/next" {
		t.Fatalf("the body came as %s", link)
	}
	if got := get(link); got != `it has ""` {
		t.Errorf("the API says that %s", got)
	}
}
