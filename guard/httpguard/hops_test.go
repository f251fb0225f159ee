package httpguard_test

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard/httpguard"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
)

// mover redirects by its table, and answers any other request with 201. Like the API of examples/http,
// it takes no attempt twice.
type mover struct {
	// locations has a status and a location for each path. "#N" in a location stands for a serial number.
	locations map[string]string
	// arrived, if set, is called first.
	arrived func(path string)

	mu       sync.Mutex
	attempts []string
	keys     map[string]bool
	made     []string
}

func (m *mover) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	path, attempt := strings.TrimPrefix(r.URL.Path, "/v1"), r.Header.Get("Rootfence-Attempt")
	body, _ := io.ReadAll(r.Body)
	if m.arrived != nil {
		m.arrived(path)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if slices.Contains(m.attempts, attempt) || r.Header.Get("Authorization") != "Bearer "+secret {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	if m.attempts = append(m.attempts, attempt); m.keys == nil {
		m.keys = map[string]bool{}
	}
	m.keys[r.Header.Get("Idempotency-Key")] = true
	status, location, moves := strings.Cut(m.locations[path], " ")
	if !moves {
		m.made = append(m.made, fmt.Sprintf("%s %s %d", r.Method, path, len(body)))
		status = "201"
	} else {
		w.Header().Set("Location", strings.Replace(location, "#N", fmt.Sprint(len(m.attempts)), 1))
	}
	var code int
	_, _ = fmt.Sscan(status, &code)
	w.WriteHeader(code)
	fmt.Fprint(w, "at ", path)
}

func (m *mover) checkMade(t *testing.T, want ...string) {
	t.Helper()
	m.mu.Lock()
	defer m.mu.Unlock()
	if !slices.Equal(m.made, want) {
		t.Errorf("the API made %q, want %q", m.made, want)
	}
}

// settled returns the answer that the request has once its permit has ended.
func (q request) settled(t *testing.T, proxy string) (got reply) {
	t.Helper()
	localtest.Eventually(t, func() error {
		if got = q.send(t, proxy, ""); got.outcome() == "open" {
			return fmt.Errorf("%s got %v", q.line, got)
		}
		return nil
	})
	return got
}

func TestARedirectedRequestHasOneAnswer(t *testing.T) {
	t.Parallel()
	t.Run("its root stays", func(t *testing.T) { checkOneAnswer(t, local.Spec{}, "") })
	t.Run("its root is archived", func(t *testing.T) {
		// The archive has the receipt, and not the answer.
		spec := local.Spec{Archive: t.TempDir(), ArchiveAfter: 100 * time.Millisecond}
		checkOneAnswer(t, spec, reason.AnswerUnavailable)
	})
}

// checkOneAnswer expects the reason, or "" for the answer, of the retries that come well after the revoke.
func checkOneAnswer(t *testing.T, spec local.Spec, atLast reason.Reason) {
	t.Parallel()
	api := &mover{locations: map[string]string{
		"/orders": "307 /v1/zones?n=#N&odd=é [%|;#part", "/zones": "308 new/slots?n=#N",
	}}
	r := newRigOn(t, spec, api, false)
	root := r.root(t)
	first := request{line: "POST /orders", token: root.Token, key: "k", body: strings.Repeat("x", 9<<20)}
	made := first.settled(t, r.proxies[0])
	if made.status != http.StatusCreated || made.body != "at /new/slots" || made.outcome() != "committed" {
		t.Fatalf("got %v", made)
	}
	check := func(want reason.Reason) {
		t.Helper()
		for _, proxy := range r.proxies {
			got := first.send(t, proxy, want)
			if !got.replayed() || got.header.Get("Rootfence-Receipt") != made.header.Get("Rootfence-Receipt") ||
				got.outcome() != "committed" || want == "" && got.body != made.body {
				t.Errorf("the retry got %v", got)
			}
			for _, line := range []string{"POST /orders", "POST /zones", "POST /new/slots"} {
				request{line: line, token: root.Token, key: "k", body: "rum"}.send(t, proxy, reason.KeyReused)
			}
		}
	}
	check("")
	r.restartProxies(t)
	root.Revoke()
	if atLast != "" {
		localtest.Eventually(t, func() error {
			if got := first.sendOnce(t.Context(), r.proxies[0]); got.reason() != atLast {
				return fmt.Errorf("the retry got %v", got)
			}
			return nil
		})
	}
	check(atLast)
	api.checkMade(t, fmt.Sprint("POST /new/slots ", 9<<20))
	if len(api.keys) != 1 {
		t.Errorf("the hops had the keys %v", api.keys)
	}
	isEffect := func(row *apiv1.Receipt) bool {
		return row.Outcome == "committed" && row.Operation == "POST /new/slots"
	}
	if rows := r.ledger(t, root); !slices.ContainsFunc(rows, isEffect) {
		t.Errorf("the ledger does not say where the request took effect: %v", rows)
	}
}

func TestARefusedHopNeverReachesTheClient(t *testing.T) {
	t.Parallel()
	refused := map[string]string{
		"/open/allow":    "307 /v1/keys",
		"/open/scope":    "307 /v1/other/orders",
		"/open/loop":     "308 /v1/open/loop",
		"/open/dots":     "307 /v1/open/%252e%252e/keys",
		"/open/override": "307 /v1/open/orders?_method=DELETE",
		"/open/secret":   "307 /v1/open/" + secret,
		"/open/long":     "307 /v1/open/orders?state=" + strings.Repeat("x", 70<<10),
	}
	api := &mover{locations: refused}
	r := newRig(t, api, false)
	r.set(t, &apiv1.ProxySettings{Allow: []string{"POST /open/*", "POST /other/*"}})
	root := r.root(t)
	token := root.Child("narrow", service, "POST /open/*", "POST /keys")
	for _, proxy := range []string{r.proxies[0], r.embed(t, httpguard.Config{})} {
		for path := range refused {
			got := request{line: "POST " + path, token: token, key: path}.send(t, proxy, reason.Forbidden)
			if got.header.Get("Location") != "" || !strings.Contains(got.body, "redirected") ||
				strings.Contains(got.body, secret) {
				t.Errorf("%s got %.400v", path, got)
			}
		}
	}
	api.checkMade(t)
	root.Revoke()
	root.CheckCertified(0)
	if rows := fmt.Sprint(r.ledger(t, root)); strings.Contains(rows, secret) {
		t.Error("the ledger has the secret")
	}
}

func TestTheClientGetsARedirectThatCannotTakeItsKey(t *testing.T) {
	t.Parallel()
	api := &mover{locations: map[string]string{"/away": "307 /elsewhere", "/near": "307 /v1/orders"}}
	r := newRig(t, api, false)
	token := r.root(t).Token
	for want, q := range map[string]request{
		"/.rootfence/outside": {line: "POST /away", token: token, key: "k"},
		"/orders":             {line: "POST /near", token: token},
	} {
		if got := q.send(t, r.proxies[0], ""); got.status != http.StatusTemporaryRedirect ||
			got.header.Get("Location") != want {
			t.Errorf("%s got %v", q.line, got)
		}
	}
	api.checkMade(t)
}

func TestNoHopFollowsAFence(t *testing.T) {
	t.Parallel()
	holds := newHolds(t)
	api := &mover{locations: map[string]string{"/orders": "307 /v1/orders/"}}
	api.arrived = func(string) { holds.hold("/held") }
	r := newRig(t, api, false)
	root := r.root(t)
	release, answer := holds.begin(t.Context(), root, r.proxies[0])
	root.RevokeAndBeHeldUp()
	release()
	if got := <-answer; got.reason() == "" || got.header.Get("Location") != "" {
		t.Errorf("got %v", got)
	}
	root.Revoke()
	order(root, "held").send(t, r.proxies[0], reason.Revoked)
	api.checkMade(t)
}

func TestAHopIsJudgedByItsOwnURL(t *testing.T) {
	t.Parallel()
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
		switch q.URL.Path {
		case "/v1/search":
			http.Redirect(w, q, "/v1/orders", http.StatusTemporaryRedirect)
		case "/v1/plain":
			http.Redirect(w, q, "/v1/new/exports", http.StatusTemporaryRedirect)
		default:
			w.Header().Set("Location", "jobs/7")
			fmt.Fprint(w, `{"state": "running"}`)
		}
	}), false)
	r.declare(t, &apiv1.Declarations{NoEffects: []string{"POST /search"}})
	r.set(t, &apiv1.ProxySettings{Jobs: &apiv1.Jobs{
		Url: "Location", Field: "state", Committed: []string{"done"}, Never: []string{"POST /plain", "POST /orders"},
	}})
	root := r.root(t)
	got := request{line: "POST /search", token: root.Token, key: "a"}.settled(t, r.proxies[0])
	if got.outcome() != "committed" {
		t.Errorf("a call with no effects that led to a write got %v", got)
	}
	got = request{line: "POST /plain", token: root.Token, key: "b"}.send(t, r.proxies[0], "")
	if got.outcome() != "open" || got.header.Get("Location") != "/new/jobs/7" {
		t.Errorf("a call that starts no job, and led to one that does, got %v", got)
	}
	root.RevokeAndBeHeldUp()
}

func TestAKeyIsKeptThroughMixedRedirects(t *testing.T) {
	t.Parallel()
	api := &mover{locations: map[string]string{
		"/orders": "307 /v1/orders/", "/orders/": "303 /v1/first", "/first": "307 /v1/second",
		"/second": "303 /v1/result",
	}}
	r := newRig(t, api, false)
	token := r.root(t).Token
	for try := range 2 {
		for i, step := range [][2]string{{"POST /orders", "/first"}, {"GET /first", "/result"}, {"GET /result", ""}} {
			got := request{line: step[0], token: token, key: "k"}.settled(t, r.proxies[(try+i)%3])
			if got.header.Get("Location") != step[1] {
				t.Errorf("at try %d, %s got %v", try, step[0], got)
			}
		}
	}
	request{line: "GET /other", token: token, key: "k"}.send(t, r.proxies[0], reason.KeyReused)
	api.checkMade(t, "GET /result 0")
}

func TestARedirectIntoAJobStartsItOnce(t *testing.T) {
	t.Parallel()
	var exports atomic.Int32
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
		if q.URL.Path == "/v1/exports" {
			http.Redirect(w, q, "/v1/exports/", http.StatusTemporaryRedirect)
			return
		}
		w.WriteHeader(http.StatusAccepted)
		fmt.Fprint(w, exports.Add(1))
	}), false)
	q := request{line: "POST /exports", token: r.root(t).Token, key: "k"}
	for _, proxy := range r.proxies {
		got := q.send(t, proxy, "")
		if got.status != http.StatusAccepted || got.body != "1" || got.outcome() != "open" {
			t.Errorf("got %v", got)
		}
	}
	q.line = "POST /other"
	q.send(t, r.proxies[0], reason.InProgress)
}

func TestAnAnswerWithAVeryLongLocationEndsItsPermit(t *testing.T) {
	t.Parallel()
	location := "/orders/1?state=" + strings.Repeat("x", 70<<10)
	r := newRig(t, &mover{locations: map[string]string{"/made": "201 /v1" + location}}, false)
	root := r.root(t)
	got := request{line: "POST /made", token: root.Token, key: "k"}.sendUntilTaken(t.Context(), r.proxies[0])
	// A replay cannot have so long an answer.
	if got.status != http.StatusCreated || got.header.Get("Location") != location {
		t.Errorf("got %.300v", got)
	}
	r.checkLedger(t, root, "committed")
}
