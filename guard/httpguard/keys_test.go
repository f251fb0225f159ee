package httpguard_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

func TestATwinWaitsAndAConflictIsFinal(t *testing.T) {
	t.Parallel()
	var running sync.Map
	var conflicts atomic.Int32
	holds := newHolds(t)
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
		if q.URL.Path == "/v1/deploy" {
			conflicts.Add(1)
			http.Error(w, "a deployment is in progress", http.StatusConflict)
			return
		}
		finished, seen := running.LoadOrStore(q.Header.Get("Idempotency-Key"), false)
		if !seen {
			holds.hold("/held")
			running.Store(q.Header.Get("Idempotency-Key"), true)
		} else if finished == false {
			t.Error("the API got a key that was in use")
			w.WriteHeader(http.StatusConflict)
		}
	}), false)
	root := r.root(t)
	release, first := holds.begin(t.Context(), root, r.proxies[0])
	sibling := order(root, "held")
	sibling.token = root.Child("other", service)
	sibling.send(t, r.proxies[1], reason.InProgress)
	deploy := request{line: "POST /deploy", token: root.Token, key: "deploy"}
	deploy.send(t, r.proxies[0], "")
	if a := deploy.send(t, r.proxies[1], ""); !a.replayed() || a.outcome() != "refused" || conflicts.Load() != 1 {
		t.Errorf("an ordinary conflict was sent %d times, and its retry got %v", conflicts.Load(), a)
	}
	release()
	<-first
	if a := sibling.send(t, r.proxies[1], ""); a.status != http.StatusOK {
		t.Errorf("afterwards it got %v", a)
	}
}

func TestAClientFollowsRedirectsWithItsKey(t *testing.T) {
	t.Parallel()
	var requests atomic.Int32
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
		requests.Add(1)
		switch q.URL.Path {
		case "/v1/orders":
			http.Redirect(w, q, "/v1/old/1?full=1", http.StatusSeeOther)
		case "/v1/old/1":
			http.Redirect(w, q, "/v1/orders/1", http.StatusMovedPermanently)
		default:
			fmt.Fprint(w, "order 1")
		}
	}), false)
	root := r.root(t)
	for _, proxy := range r.proxies {
		request{line: "GET /ready", token: root.Token, key: "ready"}.send(t, proxy, "")
		q := must.Get(http.NewRequestWithContext(t.Context(), http.MethodPost, proxy+"/orders", strings.NewReader("x")))
		q.Header = http.Header{"Rootfence-Token": {root.Token}, "Idempotency-Key": {"k"}}
		response, err := http.DefaultClient.Do(q)
		must.Do(t, err)
		if body := must.Get(io.ReadAll(response.Body)); string(body) != "order 1" {
			t.Errorf("got %d %s", response.StatusCode, body)
		}
		response.Body.Close()
		request{line: "GET /orders/2", token: root.Token, key: "k"}.send(t, proxy, reason.KeyReused)
		request{line: "POST /orders/1", token: root.Token, key: "k"}.send(t, proxy, reason.KeyReused)
	}
	if n := requests.Load(); n != 4 {
		t.Errorf("the upstream got %d requests, want each of 4 once", n)
	}
}

func TestAnyProxyKnowsWhereAKeysAnswersLed(t *testing.T) {
	t.Parallel()
	var requests atomic.Int32
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
		requests.Add(1)
		switch q.URL.Path {
		case "/v1/orders":
			http.Redirect(w, q, "/v1/orders/", http.StatusTemporaryRedirect)
		case "/v1/orders/":
			http.Redirect(w, q, "/v1/new/orders/", http.StatusPermanentRedirect)
		case "/v1/new/orders/":
			http.Redirect(w, q, "/v1/old/1", http.StatusSeeOther)
		case "/v1/old/1":
			http.Redirect(w, q, "/v1/orders/1?name=O'Brien", http.StatusMovedPermanently)
		default:
			fmt.Fprint(w, "order 1")
		}
	}), false)
	root := r.root(t)
	ask := func(proxy int, line, body string, want reason.Reason) reply {
		t.Helper()
		return request{line: line, token: root.Token, key: "k", body: body}.send(t, r.proxies[proxy], want)
	}
	order := func(proxies ...int) {
		t.Helper()
		for i, hop := range []struct{ line, body, location string }{
			{"POST /orders", "tea", "/old/1"}, {"GET /old/1", "", "/orders/1?name=O'Brien"},
			{"GET /orders/1?name=O%27Brien", "", ""},
		} {
			a := ask(proxies[i], hop.line, hop.body, "")
			if a.header.Get("Location") != hop.location || hop.location == "" && a.body != "order 1" {
				t.Fatalf("%s got %v", hop.line, a)
			}
		}
	}
	order(0, 1, 2)
	r.restartProxies(t)
	order(2, 0, 1)
	for line, body := range map[string]string{
		"POST /orders": "rum", "POST /other": "tea", "GET /orders/1": "", "GET /orders/2": "", "GET /old%2F1": "",
		"DELETE /old/1": "",
	} {
		ask(1, line, body, reason.KeyReused)
	}
	r.checkLedger(t, root, "not_processed", "not_processed", "committed", "committed", "committed")
	order(1, 2, 0)
	if n := requests.Load(); n != 5 {
		t.Errorf("the upstream got %d requests, want each of 5 once", n)
	}
}
