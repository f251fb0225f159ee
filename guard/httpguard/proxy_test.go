package httpguard_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/reason"
)

// mirror is an upstream that answers as its query says, and by default with the request.
type mirror struct {
	mu   sync.Mutex
	seen []seen
}

type seen struct {
	Line, Host, Body string
	Header           http.Header
}

func (m *mirror) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	got, query := seen{r.Method + " " + r.RequestURI, r.Host, string(body), r.Header}, r.URL.Query()
	m.mu.Lock()
	m.seen = append(m.seen, got)
	m.mu.Unlock()
	w.Header().Set("Content-Type", "application/vnd.mirror")
	for _, line := range query["header"] {
		name, value, _ := strings.Cut(strings.ReplaceAll(line, "SELF", r.Host), ":")
		w.Header().Set(name, value)
	}
	w.Header().Set("X-Quoted", r.Header.Get("Authorization"))
	if status, err := strconv.Atoi(query.Get("status")); err == nil {
		w.WriteHeader(status)
	}
	if query.Has("body") {
		_, _ = io.WriteString(w, query.Get("body"))
	} else if size, err := strconv.Atoi(query.Get("size")); err == nil {
		_, _ = io.WriteString(w, strings.Repeat("\xff", size))
	} else if !query.Has("drop") {
		_ = json.NewEncoder(w).Encode(got)
	} else {
		panic(http.ErrAbortHandler)
	}
}

// take returns the requests since the last call, which must be n.
func (m *mirror) take(t *testing.T, n int) (taken []seen) {
	t.Helper()
	m.mu.Lock()
	defer m.mu.Unlock()
	taken, m.seen = m.seen, nil
	if len(taken) != n {
		t.Fatalf("the upstream got %d requests, want %d: %.500v", len(taken), n, taken)
	}
	return taken
}

const chunked = "Transfer-Encoding: chunked"

type mirrored struct {
	*rig
	*mirror
}

func TestTheProxy(t *testing.T) {
	t.Parallel()
	m := mirrored{mirror: new(mirror)}
	m.rig = newRig(t, m.mirror, false, func(s *local.Service) {
		s.Proxy = &config.Proxy{
			AllowHeaders: []string{"x-shop-*"}, AllowParameters: []string{"_httpMethod"},
			VaryingHeaders: []string{"X-Try"}, PublicURL: "https://api.example/v1",
		}
	})
	t.Run("replays the first answer on any node, also after the revoke", m.replays)
	t.Run("refuses a key with another request", m.refusesReuse)
	t.Run("refuses bad requests", m.refusesBadRequests)
	t.Run("fences every method", m.fencesEveryMethod)
	t.Run("keeps credentials apart", m.keepsCredentialsApart)
	t.Run("stays under the base URL", m.staysUnderTheBase)
	t.Run("passes only what is allowed", m.passesOnlyWhatIsAllowed)
	t.Run("masks no data", m.masksNoData)
	t.Run("leads every link to itself", m.leadsLinksToItself)
	t.Run("gives a whole replay or an error", m.givesAWholeReplayOrAnError)
	t.Run("takes a new boundary for the same request", m.takesANewBoundary)
	t.Run("replays what version 1 admitted", m.replaysVersion1)
	t.Run("gives the upstream one key for one effect", m.derivesTheUpstreamsKey)
	t.Run("counts a redirect after an effect", m.countsARedirectAfterAnEffect)
	t.Run("takes either key header", m.takesEitherKeyHeader)
	t.Run("frees a key only on a signal", m.freesAKeyOnlyOnASignal)
	t.Run("digests headers that change the meaning", m.digestsHeadersThatChangeTheMeaning)
	t.Run("inspects encoded bodies", m.inspectsEncodedBodies)
	t.Run("counts refusals apart", m.countsRefusalsApart)
	t.Run("runs a key again that was not processed", m.runsAgain)
	t.Run("gives the upstream's own failures", m.givesFailures)
	t.Run("settles nothing without a certain answer", m.leavesPermitsOpen)
	t.Run("frees the key when nothing was sent", m.freesTheKey)
}

func (m mirrored) replays(t *testing.T) {
	root := m.root(t)
	type call struct{ line, key string }
	firsts := map[call]reply{}
	for _, status := range []int{200, 201, 204, 303, 400, 404, 409} {
		line := fmt.Sprintf("POST /a?status=%d&header=Location:/v1/a/1&header=X-Page:caf%%E9", status)
		q := call{line, fmt.Sprint(`k\"`, status)}
		first := request{line: q.line, token: root.Token, key: q.key, body: "x"}.send(t, m.proxies[0], "")
		firsts[q] = first
		if first.status != status || first.replayed() || first.header.Get("Rootfence-Receipt") == "" {
			t.Errorf("the first answer to %s is %v", q.line, first)
		}
	}
	replay := func() {
		for q, first := range firsts {
			quoted := request{line: q.line, token: root.Token, key: strconv.Quote(q.key), body: "x"}
			for _, proxy := range m.proxies {
				again := quoted.send(t, proxy, "")
				differs := func(name string) bool { return again.header.Get(name) != first.header.Get(name) }
				if again.status != first.status || again.body != first.body || !again.replayed() ||
					slices.ContainsFunc([]string{"Content-Type", "Location", "X-Page", "Rootfence-Receipt"}, differs) {
					t.Errorf("the replay of %s is %v, and the first answer was %v", q.line, again, first)
				}
			}
		}
	}
	replay()
	root.Revoke()
	replay()
	m.take(t, len(firsts))
	root.CheckCertified(4)
}

func (m mirrored) refusesReuse(t *testing.T) {
	token := m.root(t).Token
	request{line: "POST /a?b", token: token, key: "k", body: "c"}.send(t, m.proxies[0], "")
	for _, other := range [][2]string{
		{"PUT /a?b", "c"}, {"POST /x?b", "c"}, {"POST /a?x", "c"}, {"POST /a?b", "x"}, {"POST /a?bc", ""},
		{"POST /a%3Fb", "c"},
	} {
		q := request{line: other[0], token: token, key: "k", body: other[1]}
		if a := q.send(t, m.proxies[1], reason.KeyReused); a.status != 422 {
			t.Errorf("%q got %d", other, a.status)
		}
	}
	// A key belongs to its carrier.
	request{line: "POST /a?b", token: m.root(t).Token, key: "k", body: "c"}.send(t, m.proxies[0], "")
	if both := m.take(t, 2); both[0].Header.Get("Idempotency-Key") == both[1].Header.Get("Idempotency-Key") {
		t.Error("the upstream would take two carriers' effects for one")
	}
}

func (m mirrored) refusesBadRequests(t *testing.T) {
	root := m.root(t)
	statuses := map[reason.Reason]int{reason.Invalid: 400, reason.Unauthenticated: 401, reason.TooLarge: 413}
	for why, requests := range map[reason.Reason][]request{
		reason.Unauthenticated: {
			{line: "POST /", key: "k"},
			{line: "GET /"},
			{line: "POST /", key: "k", token: root.Token[:len(root.Token)-3]},
			{line: "POST /", key: "k", token: root.Token, headers: []string{"Rootfence-Token: " + root.Token}},
		},
		reason.Invalid: {
			{line: "GET /a#b", token: root.Token},
			{line: "POST /", token: root.Token, headers: []string{"Content-Type: a/b", "Content-Type: c/d"}},
			{line: "POST /", token: root.Token, headers: []string{"Content-Type: multipart/form-data"}, body: "x"},
			{line: "POST /", token: root.Token, headers: []string{"X-Request-Id: " + root.Token}},
			{line: "POST /", token: root.Token, headers: []string{chunked}, body: "1\r\nb\r\n0\r\nDigest: x\r\n\r\n"},
			{line: "GET /", token: root.Token, key: `""`},
			{line: "POST /", token: root.Token, key: `"open`},
			{line: "POST /", token: root.Token, key: `"a", "b"`},
			{line: "POST /", token: root.Token, key: `"a\b"`},
			{line: "POST /", token: root.Token, key: "a", headers: []string{"Idempotency-Key: b"}},
			{line: "TRACE /", token: root.Token, key: "k"},
			{line: "GET /", token: root.Token, headers: []string{"Connection: Upgrade", "Upgrade: websocket"}},
			{line: "POST " + m.upstream.URL + "/admin", token: root.Token, key: "k"},
		},
		reason.TooLarge: {
			{line: "POST /", token: root.Token, key: strings.Repeat("k", 257)},
			{line: "POST /" + strings.Repeat("p", 8<<10), token: root.Token, key: "k"},
			{line: "POST /", token: root.Token, headers: []string{fmt.Sprint("Content-Length: ", 1<<30+1)}},
		},
	} {
		for _, q := range requests {
			if a := q.send(t, m.proxies[0], why); a.status != statuses[why] {
				t.Errorf("%.80s got %d with %s", q.line, a.status, why)
			}
		}
	}
	m.take(t, 0)
	root.Revoke()
	root.CheckCertified(0)
}

func (m mirrored) fencesEveryMethod(t *testing.T) {
	root := m.root(t)
	send := func(round string, want reason.Reason) {
		for _, method := range []string{"POST", "PUT", "PATCH", "DELETE", "GET", "HEAD", "OPTIONS", "PROPFIND"} {
			request{line: method + " /", token: root.Token, key: round + method}.send(t, m.proxies[0], want)
		}
		for _, method := range []string{"GET", "GET", "HEAD", "OPTIONS", "POST", "POST", "DELETE"} {
			request{line: method + " /", token: root.Token}.send(t, m.proxies[0], want)
		}
	}
	send("before", "")
	root.Revoke()
	send("after", reason.Revoked)
	root.CheckCertified(len(m.take(t, 15)))
}

func (m mirrored) keepsCredentialsApart(t *testing.T) {
	token := m.root(t).Token
	const line = "POST /?header=Set-Cookie:s=1&header=Rootfence-Reason:REVOKED"
	q := request{line: line, token: token, key: "k", headers: []string{
		"Authorization: Bearer agent", "Proxy-Authorization: agent", "Cookie: agent", "X-Api-Key: agent",
		"X-Forwarded-User: agent", "Accept-Encoding: agent",
		"Rootfence-Attempt: agent", "rootfence_attempt: agent", "Rootfence-Resolve: agent",
		"Connection: Authorization, Rootfence-Attempt, X-Hop", "X-Hop: agent", "X-Trace: kept",
	}}
	for _, a := range []reply{q.send(t, m.proxies[0], ""), q.send(t, m.proxies[0], "")} {
		text := fmt.Sprint(a)
		if strings.Contains(text, secret) || !strings.Contains(text, "Bearer ****") ||
			a.header.Get("Set-Cookie") != "" {
			t.Errorf("the agent got %s", text)
		}
	}
	got := m.take(t, 1)[0]
	text := fmt.Sprint(got)
	if strings.Contains(text, "agent") || strings.Contains(text, "rft1_") || "http://"+got.Host != m.upstream.URL ||
		got.Header.Get("Authorization") != "Bearer "+secret || got.Header.Get("X-Trace") != "kept" ||
		got.Header.Get("Rootfence-Attempt") == "" || got.Header["User-Agent"] != nil {
		t.Errorf("the upstream got %s", text)
	}
}

func (m mirrored) staysUnderTheBase(t *testing.T) {
	token := m.root(t).Token
	for _, path := range []string{
		"/..", "/../admin", "/a/../../admin", "/./a", "/%2e%2E/admin", "/..%2fadmin", "/a%2f..%2f..%2fadmin",
		`/..\admin`, "/..%5cadmin", "/%252e%252e/admin", "/%25252e%25252e/admin", "/%252525252e./", "/%25%32%65./%25zz",
		"/..;x/admin", "/..%20/admin", "/..%00/", "/..%3f", "/%c0%ae%c0%ae/",
	} {
		request{line: "GET " + path, token: token}.send(t, m.proxies[0], reason.Invalid)
	}
	m.take(t, 0)
	for _, path := range []string{
		"/a", "//admin", "/@admin", "/a%2Fb//c/", "/.well-known/a..b", "/100%25", "/caf%C3%A9?q=../..&a=%zz;b", "/a?",
		"/" + strings.Repeat("p", 1000), "/a%2Fb|c", "/{a}%2f^", "/café%2F", "/%7e%41",
	} {
		request{line: "GET " + path, token: token}.send(t, m.proxies[0], "")
		if got := m.take(t, 1)[0].Line; got != "GET /v1"+path {
			t.Errorf("%s arrived as %s", path, got)
		}
	}
}

func (m mirrored) leavesPermitsOpen(t *testing.T) {
	root := m.root(t)
	lines := []string{"POST /?size=10&header=Content-Length:11", "POST /?drop", "GET /?drop", "DELETE /?drop"}
	for _, line := range lines {
		// This leaves a connection to be reused.
		request{line: "GET /", token: root.Token}.send(t, m.proxies[0], "")
		q := request{line: line, token: root.Token, key: line}
		if a := q.send(t, m.proxies[0], reason.OutcomeUnknown); a.status != 504 {
			t.Errorf("%s got %d", line, a.status)
		}
		if a := q.send(t, m.proxies[1], reason.InProgress); a.status != 409 {
			t.Errorf("the retry of %s got %d", line, a.status)
		}
		m.take(t, 2)
	}
	if open := root.OpenPermits(); len(open) != len(lines) {
		t.Errorf("%d permits are open, want %d", len(open), len(lines))
	}
	root.Force()
	a := request{line: lines[0], token: root.Token, key: lines[0]}.send(t, m.proxies[0], reason.OutcomeUnknown)
	m.take(t, 0)
	if a.header.Get("Rootfence-Outcome") != "abandoned" {
		t.Errorf("an abandoned key got %v", a)
	}
}

func (m mirrored) freesTheKey(t *testing.T) {
	root := m.root(t)
	m.upstream.Close()
	// Another root's request meets any connection whose closing the proxy has not yet seen.
	request{line: "GET /", token: m.root(t).Token}.send(t, m.proxies[0], reason.Unavailable)
	for range 2 {
		a := request{line: "POST /", token: root.Token, key: "k"}.send(t, m.proxies[0], reason.Unavailable)
		if a.status != 503 || !strings.Contains(a.body, "cannot be reached") || strings.Contains(a.body, "127.0.0.1") {
			t.Errorf("a refused connection got %v", a)
		}
	}
	root.Revoke()
	root.CheckCertified(0)
}
