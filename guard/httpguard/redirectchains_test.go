package httpguard_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
)

func TestAKeyIsKeptThroughMixedRedirectsAndIntoAJob(t *testing.T) {
	t.Parallel()
	var exports atomic.Int32
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/v1/orders":
			http.Redirect(w, r, "/v1/orders/1", http.StatusSeeOther)
		case "/v1/orders/1", "/v1/exports":
			http.Redirect(w, r, r.URL.Path+"/", http.StatusTemporaryRedirect)
		case "/v1/exports/":
			w.WriteHeader(http.StatusAccepted)
			fmt.Fprint(w, exports.Add(1))
		}
	}), false)
	token := r.root(t).Token
	for try := range 2 {
		for _, step := range []struct {
			key, line string
			want      int
		}{
			{"a", "POST /orders", 303}, {"a", "GET /orders/1", 307}, {"a", "GET /orders/1/", 200},
			{"a", "GET /orders/2", 422},
			{"b", "POST /exports", 307}, {"b", "POST /exports/", 202}, {"b", "POST /other", 409},
		} {
			q := request{line: step.line, token: token, key: step.key}
			if a := q.sendUntilTaken(t.Context(), r.proxies[0]); a.status != step.want {
				t.Errorf("at try %d, %s got %v, want %d", try, step.line, a, step.want)
			}
		}
	}
	if exports.Load() != 1 {
		t.Errorf("%d exports began", exports.Load())
	}
}

func TestEveryCopyIsLedToTheLocationThatTookItsKey(t *testing.T) {
	t.Parallel()
	var redirects, orders atomic.Int32
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
		if next := map[string]string{"/v1/orders": "/v1/zones", "/v1/zones": "/v1/slots"}[q.URL.Path]; next != "" {
			http.Redirect(w, q, fmt.Sprint(next, "?n=", redirects.Add(1)), http.StatusTemporaryRedirect)
		} else {
			orders.Add(1)
		}
	}), false)
	const part = "--@\r\nContent-Disposition: form-data; name=n\r\n\r\n1\r\n--@--\r\n"
	token, sent := r.root(t).Token, 0
	for key, form := range map[string]struct{ contentType, body string }{
		"plain": {"application/json", `{"n": 1}`},
		"parts": {"multipart/form-data; boundary=@", part},
	} {
		post := func(target, body string) (got reply) {
			sent++
			boundary := strings.NewReplacer("@", fmt.Sprint("b", sent))
			q := request{
				line: "POST " + target, token: token, key: key, body: boundary.Replace(body),
				headers: []string{"Content-Type: " + boundary.Replace(form.contentType)},
			}
			localtest.Eventually(t, func() error {
				got = q.sendUntilTaken(t.Context(), r.proxies[sent%3])
				if got.status == 0 || got.reason().Uncertain() || got.outcome() == "open" {
					return fmt.Errorf("%s got %v", q.line, got)
				}
				return nil
			})
			return got
		}
		next := func(target string) string { return post(target, form.body).header.Get("Location") }
		// A name has only 16 notes.
		for range 17 {
			next("/orders")
		}
		zone := next("/orders")
		slot, otherZone := next(zone), next("/orders")
		otherSlot := next(otherZone)
		starts := []string{"/orders", zone, next(zone), otherZone, otherSlot, next("/orders")}
		first := post(slot, form.body)
		for _, start := range starts {
			got := post(start, form.body)
			for hops := 0; hops < 2 && got.status == http.StatusTemporaryRedirect; hops++ {
				got = post(got.header.Get("Location"), form.body)
			}
			if got.status != http.StatusOK ||
				got.header.Get("Rootfence-Receipt") != first.header.Get("Rootfence-Receipt") {
				t.Errorf("the %s copy at %s ended with %v", key, start, got)
			}
		}
		if got := post(otherSlot, strings.Replace(form.body, "1", "2", 1)); got.reason() != reason.KeyReused {
			t.Errorf("another %s body got %v", key, got)
		}
		if got := post("/slots?n=0", form.body); got.reason() != reason.KeyReused {
			t.Errorf("the %s body got %v at a location that nobody was given", key, got)
		}
	}
	if orders.Load() != 2 {
		t.Errorf("the upstream made %d orders", orders.Load())
	}
}

// postUntilAnswered returns the first answer that a client would not simply send again.
func (r *rig) postUntilAnswered(t *testing.T, q request, target string) (got reply) {
	t.Helper()
	q.line = "POST " + target
	localtest.Eventually(t, func() error {
		got = q.sendOnce(t.Context(), r.proxies[len(target)%3])
		if got.status == 0 || got.reason().Temporary() || got.reason().Uncertain() || got.outcome() == "open" {
			return fmt.Errorf("%.80s got %.300v", q.line, got)
		}
		return nil
	})
	return got
}

func TestNoCopyOfARedirectedRequestGetsKeyReused(t *testing.T) {
	t.Parallel()
	var locations sync.Map
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
		if next, _ := locations.Load(q.URL.Path); next != nil && next != "" {
			http.Redirect(w, q, "/v1"+next.(string), http.StatusTemporaryRedirect)
		}
	}), false)
	token := r.root(t).Token
	// Each step is a target, and the location that the API gives it. The last takes the key.
	for name, c := range map[string]struct {
		steps  [][2]string
		copies []string
		want   int
	}{
		"direct": {[][2]string{{"/a", "/a1?n=%7E"}, {"/a", ""}}, []string{"/a1?n=%7E", "/a1?n=~"}, 200},
		"loop": {
			[][2]string{{"/b", "/b1"}, {"/b", "/b2"}, {"/b1", "/b1"}, {"/b1", "/b3"}, {"/b3", ""}},
			[]string{"/b", "/b1", "/b2"}, 200,
		},
		"respelled path": {[][2]string{{"/c", "/c%7E1"}, {"/c", "/c%7E2"}, {"/c~1", ""}}, []string{"/c"}, 200},
		"respelled query": {
			[][2]string{{"/d", "/d1?n=%7E1"}, {"/d", "/d1?n=%7E2"}, {"/d1?n=~1", ""}},
			[]string{"/d", "/d1?n=~2", "/d1?n=%7E1"}, 200,
		},
		"respelled quote": {[][2]string{{"/h", "/h1?'1"}, {"/h", "/h1?'2"}, {"/h1?%271", ""}}, []string{"/h"}, 200},
		"respelled hop": {
			[][2]string{{"/j", "/j1?%7E|"}, {"/j", "/j2"}, {"/j1?~%7C", "/j3"}, {"/j3", ""}},
			[]string{"/j", "/j2"}, 200,
		},
		"oddly spelled": {
			[][2]string{{"/i", "/i1?n=1"}, {"/i", "/i1?n=2"}, {"/i1?n=%31", ""}},
			[]string{"/i", "/i1?n=2", "/i1?n=%32"}, 424,
		},
		"reused":          {[][2]string{{"/e", "/e1"}, {"/e", "/e2"}, {"/other", ""}}, []string{"/e", "/e1"}, 422},
		"both redirected": {[][2]string{{"/f", "/f/"}, {"/g", "/g/"}, {"/g/", ""}}, []string{"/f", "/f/"}, 422},
	} {
		q, taken := request{token: token, key: name, body: "tea"}, reply{}
		for _, step := range c.steps {
			path, _, _ := strings.Cut(step[0], "?")
			locations.Store("/v1"+path, step[1])
			taken = r.postUntilAnswered(t, q, step[0])
		}
		for _, start := range c.copies {
			got := r.postUntilAnswered(t, q, start)
			for hops := 0; hops < 3 && got.status == http.StatusTemporaryRedirect; hops++ {
				got = r.postUntilAnswered(t, q, strings.ReplaceAll(got.header.Get("Location"), "%7E", "~"))
			}
			hasReceipt := got.header.Get("Rootfence-Receipt") == taken.header.Get("Rootfence-Receipt")
			if got.status != c.want || hasReceipt == (c.want == http.StatusUnprocessableEntity) {
				t.Errorf("%s: the copy at %s ended with %v, want %d", name, start, got, c.want)
			}
			other := request{token: token, key: name, body: "rum"}
			if got := r.postUntilAnswered(t, other, start); got.reason() != reason.KeyReused {
				t.Errorf("%s: another body at %s got %v", name, start, got)
			}
		}
	}
}

func TestARedirectedRequestThatNeverRanGetsNoOthersReceipt(t *testing.T) {
	t.Parallel()
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
		if !strings.HasSuffix(q.URL.Path, "/") {
			http.Redirect(w, q, q.URL.Path+"/", http.StatusTemporaryRedirect)
		}
	}), false)
	token := r.root(t).Token
	for name, c := range map[string]struct {
		body    string
		targets []string
	}{
		"another path": {"tea", []string{"/b", "/b/"}},
		"another body": {"rum", []string{"/a", "/a/"}},
		"direct":       {"tea", []string{"/b/"}},
	} {
		first := request{token: token, key: name, body: "tea"}
		r.postUntilAnswered(t, first, "/a")
		for _, target := range c.targets {
			r.postUntilAnswered(t, request{token: token, key: name, body: c.body}, target)
		}
		if got := r.postUntilAnswered(t, first, "/a"); got.reason() != reason.KeyReused {
			t.Errorf("%s: the retry got %v", name, got)
		}
	}
}

func TestAnAnswerWithAVeryLongLocationEndsItsPermit(t *testing.T) {
	t.Parallel()
	location := "/orders/1?state=" + strings.Repeat("x", 70<<10)
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
		w.Header().Set("Location", "/v1"+location)
		w.WriteHeader(map[string]int{"/v1/made": 201, "/v1/moved": 307}[q.URL.Path])
	}), false)
	root := r.root(t)
	for path, want := range map[string]string{"/made": "committed", "/moved": "not_processed"} {
		got := r.postUntilAnswered(t, request{token: root.Token, key: path}, path)
		// A replay cannot have so long an answer.
		if got.outcome() != want || !got.replayed() && got.header.Get("Location") != location {
			t.Errorf("%s got %.300v", path, got)
		}
	}
	root.Revoke()
}

func TestAReadAfterASecond303CanGoToAnotherProxy(t *testing.T) {
	t.Parallel()
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/v1/orders":
			http.Redirect(w, r, "/v1/first", http.StatusSeeOther)
		case "/v1/first":
			http.Redirect(w, r, "/v1/second", http.StatusTemporaryRedirect)
		case "/v1/second":
			http.Redirect(w, r, "/v1/result", http.StatusSeeOther)
		}
	}), false)
	q := request{token: r.root(t).Token, key: "k"}
	for _, q.line = range []string{"POST /orders", "GET /first", "GET /second"} {
		q.sendUntilTaken(t.Context(), r.proxies[0])
	}
	q.line = "GET /result"
	if a := q.sendUntilTaken(t.Context(), r.proxies[1]); a.status != http.StatusOK {
		t.Errorf("the last read got %v", a)
	}
}
