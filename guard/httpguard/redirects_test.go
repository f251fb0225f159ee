package httpguard_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/httpguard"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

func TestARepeatedRedirectHasItsKeysOutcome(t *testing.T) {
	t.Parallel()
	var redirects atomic.Bool
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
		switch path := q.URL.Path; {
		case path == "/v1/exports/":
			w.WriteHeader(http.StatusAccepted)
		case path == "/v1/flaky" && !redirects.CompareAndSwap(false, true):
			w.WriteHeader(http.StatusInternalServerError)
		case !strings.HasSuffix(path, "/"):
			http.Redirect(w, q, path+"/", http.StatusTemporaryRedirect)
		}
	}), false)
	token := r.root(t).Token
	post := func(proxy int, key, path string) reply {
		return request{line: "POST " + path, token: token, key: key}.sendUntilTaken(t.Context(), r.proxies[proxy])
	}
	for path, outcome := range map[string]string{"/orders": "committed", "/exports": "open"} {
		post(0, path, path)
		first := post(0, path, path+"/")
		for proxy := range r.proxies {
			again := post(proxy, path, path)
			if again.status != http.StatusTemporaryRedirect || again.header.Get("Rootfence-Outcome") != outcome ||
				again.header.Get("Rootfence-Receipt") != first.header.Get("Rootfence-Receipt") {
				t.Errorf("at proxy %d, the retry of %s got %v, want a 307 that is %s", proxy, path, again, outcome)
			}
		}
	}
	// The API redirects a request, and later takes that very request.
	for i, want := range []int{http.StatusTemporaryRedirect, http.StatusInternalServerError, http.StatusConflict} {
		if got := post(i%2, "k", "/flaky"); got.status != want {
			t.Errorf("try %d got %v, want %d", i, got, want)
		}
	}
}

func TestEachRedirectMayBeFollowedAtAnotherProxy(t *testing.T) {
	t.Parallel()
	long := "/new/orders/?note=" + strings.Repeat("%C3%A9+", 200)
	hops := []struct {
		line, location string
		status         int
	}{
		{"POST /orders", "/orders/", 307}, {"POST /orders/", long, 308}, {"POST " + long, "/orders/1", 303},
		{"GET /orders/1", "/orders/1/", 307}, {"GET /orders/1/", "", 200},
	}
	var requests, orders atomic.Int32
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
		if requests.Add(1); q.URL.Path == "/v1/new/orders/" {
			orders.Add(1)
		}
		for _, hop := range hops {
			if hop.line == q.Method+" "+strings.TrimPrefix(q.RequestURI, "/v1") && hop.location != "" {
				w.Header().Set("Location", "/v1"+hop.location)
				w.WriteHeader(hop.status)
			}
		}
	}), false)
	root := r.root(t)
	unnoted := 0
	order := func(first int) {
		t.Helper()
		for i, hop := range hops {
			var got reply
			localtest.Eventually(t, func() error {
				got = request{line: hop.line, token: root.Token, key: "k"}.sendOnce(t.Context(), r.proxies[(first+i)%3])
				if strings.Contains(got.body, "could not be noted") {
					unnoted++
				}
				if got.status == 0 || got.reason().Temporary() || got.reason().Uncertain() {
					return fmt.Errorf("%s got %v", hop.line, got)
				}
				return nil
			})
			if got.status != hop.status || got.header.Get("Location") != hop.location {
				t.Fatalf("%s got %v", hop.line, got)
			}
		}
	}
	order(0)
	r.restartProxies(t)
	order(1)
	for i, line := range []string{"POST /other", "PUT /orders", "GET /orders/2/"} {
		request{line: line, token: root.Token, key: "k"}.send(t, r.proxies[i], reason.KeyReused)
	}
	if got := orders.Load(); got != 1 {
		t.Errorf("the upstream made %d orders", got)
	}
	// The redirected read ran twice, as a 307 allows. So did each request whose redirect could not be noted.
	if got := int(requests.Load()); got != 6+unnoted {
		t.Errorf("the upstream got %d requests, of which %d could not be noted", got, unnoted)
	}
	r.checkLedger(t, root, append(slices.Repeat([]string{"not_processed"}, 4+unnoted), "committed", "committed")...)
}

func TestARetryIsLedToTheLastLocation(t *testing.T) {
	t.Parallel()
	var redirects atomic.Int32
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
		if q.URL.Path == "/v1/uploads" {
			http.Redirect(w, q, fmt.Sprint("/v1/uploads/", redirects.Add(1)), http.StatusTemporaryRedirect)
		}
	}), false)
	upload := request{line: "POST /uploads", token: r.root(t).Token, key: "k"}
	// Each proxy remembers a location that nobody has followed.
	for _, proxy := range r.proxies {
		upload.send(t, proxy, "")
	}
	last, followed := upload.send(t, r.proxies[0], "").header.Get("Location"), upload
	followed.line = "POST " + last
	followed.send(t, r.proxies[1], "")
	if got := upload.send(t, r.proxies[2], "").header.Get("Location"); got != last {
		t.Errorf("the retry is led to %s, and the key was used at %s", got, last)
	}
}

// watchedSink shows each admission, since the archive gets its key and its operation.
type watchedSink struct {
	guard.Sink
	see func(*apiv1.AdmitRequest)
}

func (s watchedSink) Admit(ctx context.Context, r *apiv1.AdmitRequest) (*apiv1.AdmitResponse, error) {
	s.see(r)
	return s.Sink.Admit(ctx, r)
}

func TestANoteHasNothingOfALocation(t *testing.T) {
	t.Parallel()
	const location = "/slots?signature=hush"
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
		if q.URL.Path == "/v1/uploads" {
			http.Redirect(w, q, "/v1"+location, http.StatusTemporaryRedirect)
		}
	}), false)
	var notes atomic.Int32
	effects := guard.New(watchedSink{localtest.Connect(t, r.File).GuardSink(service), func(a *apiv1.AdmitRequest) {
		if a.GiveUp {
			notes.Add(1)
		}
		if text := a.Key + a.Operation; strings.Contains(text, "slots") || strings.Contains(text, "hush") {
			t.Errorf("the archive would get %s", text)
		}
	}}, nil)
	proxy := must.Get(httpguard.New(httpguard.Config{Upstream: r.upstream.URL + "/v1"}))
	server := httptest.NewServer(proxy.Handler(effects))
	defer server.Close()
	upload := request{line: "POST /uploads", token: r.root(t).Token, key: "k"}
	followed := upload
	followed.line = "POST " + upload.send(t, server.URL, "").header.Get("Location")
	followed.send(t, r.proxies[0], "")
	if got := upload.send(t, r.proxies[1], ""); got.header.Get("Location") != location || notes.Load() == 0 {
		t.Errorf("after %d notes, the retry got %v", notes.Load(), got)
	}
}

func TestARetryGetsALongRedirectAgainAndItsReceiptOnceThatIsArchived(t *testing.T) {
	t.Parallel()
	location := "/slots?state=" + strings.Repeat("x", 8000)
	spec := local.Spec{Archive: t.TempDir(), ArchiveAfter: 100 * time.Millisecond}
	r := newRigOn(t, spec, http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
		if q.URL.Path == "/v1/orders" {
			http.Redirect(w, q, "/v1"+location, http.StatusTemporaryRedirect)
		}
	}), false)
	root := r.root(t)
	first := request{line: "POST /orders", token: root.Token, key: "k"}
	followed, other := first, first
	followed.line, other.line = "POST "+first.send(t, r.proxies[0], "").header.Get("Location"), "POST /other"
	receipt := followed.send(t, r.proxies[1], "").header.Get("Rootfence-Receipt")
	if got := first.send(t, r.proxies[2], ""); got.header.Get("Location") != location {
		t.Errorf("the retry got %.300v", got)
	}
	root.Revoke()
	localtest.Eventually(t, func() error {
		got := first.sendOnce(t.Context(), r.proxies[2])
		if got.reason() == reason.KeyReused {
			t.Fatalf("the retry got %v", got)
		}
		if got.reason() != reason.AnswerUnavailable || got.outcome() != "committed" ||
			got.header.Get("Rootfence-Receipt") != receipt {
			return fmt.Errorf("the retry got %d %s %s", got.status, string(got.reason()), got.outcome())
		}
		return nil
	})
	other.send(t, r.proxies[2], reason.KeyReused)
}
