package httpguard_test

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard/httpguard"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/guardtest"
	"github.com/rootfence/rootfence/test/must"
)

const (
	service = "crm"
	secret  = "the-operators-secret"
	account = "acme-corporation"

	credentials = "\ufeffAuthorization: Bearer " + secret + "\r\nAccept: application/json\r\nX-Account: " +
		account + "\r\n"
)

// rig is a cluster of real processes whose proxies stand in front of a server in this one.
type rig struct {
	*local.Cluster
	upstream *httptest.Server
	nodes    []string
	proxies  []string
	// edges has URLs whose user is the host name to send.
	edges []string
	roots atomic.Int32

	credentialFile string
}

// newRig protects /v1 of the handler, and uses its /resolve if asked to.
func newRig(t testing.TB, handler http.Handler, resolves bool, changes ...func(*local.Service)) *rig {
	return newRigOn(t, local.Spec{}, handler, resolves, changes...)
}

// newRigOn is newRig on a cluster with other settings.
func newRigOn(
	t testing.TB, spec local.Spec, handler http.Handler, resolves bool, changes ...func(*local.Service),
) *rig {
	r := &rig{upstream: httptest.NewServer(handler)}
	t.Cleanup(r.upstream.Close)
	protected := local.Protected(service, r.upstream.URL+"/v1")
	r.credentialFile = filepath.Join(t.TempDir(), "headers")
	protected.CredentialFile = r.credentialFile
	must.Do(t, os.WriteFile(protected.CredentialFile, []byte(credentials), 0o600))
	for _, change := range changes {
		change(&protected)
	}
	if resolves {
		protected.Resolver = r.upstream.URL + "/resolve"
	}
	spec.Services, spec.Shards = []local.Service{protected}, 1
	r.Cluster = localtest.Start(t, spec)
	for _, node := range r.File.Nodes {
		if node.ProxyURL != "" {
			r.nodes, r.proxies = append(r.nodes, node.Name), append(r.proxies, node.ProxyURL)
		}
	}
	for _, edge := range r.File.Edges {
		r.edges = append(r.edges, strings.Replace(edge.URL, "//", "//"+service+".example@", 1))
	}
	return r
}

// embed serves another proxy to the same upstream from this process, and returns its URL.
func (r *rig) embed(t testing.TB, config httpguard.Config, changes ...func(*httpguard.Proxy)) string {
	config.Upstream, config.CredentialFile = r.upstream.URL+"/v1", cmp.Or(config.CredentialFile, r.credentialFile)
	proxy, err := httpguard.New(config)
	must.Do(t, err)
	for _, change := range changes {
		change(proxy)
	}
	server := httptest.NewServer(proxy.Handler(localtest.Connect(t, r.File).Guard(service)))
	t.Cleanup(server.Close)
	return server.URL
}

func (r *rig) ledger(t testing.TB, root *guardtest.Root) (rows []*apiv1.Receipt) {
	t.Helper()
	operator := localtest.Connect(t, r.File)
	for list := (&apiv1.ListAcceptancesRequest{Root: root.Name, Epoch: 1}); ; {
		page, err := operator.ListAcceptances(t.Context(), list)
		must.Do(t, err)
		rows, list.PageToken = append(rows, page.Acceptances...), page.NextPageToken
		if list.PageToken == "" {
			return rows
		}
	}
}

// metric returns the value of one of a node's metrics.
func (r *rig) metric(t testing.TB, node, name string) (value float64) {
	at := slices.IndexFunc(r.File.Nodes, func(n client.ClusterNode) bool { return n.Name == node })
	_, rest, _ := strings.Cut(request{line: "GET /metrics"}.sendOnce(t.Context(), r.File.Nodes[at].URL).body, "\n"+name)
	_, err := fmt.Sscan(rest, &value)
	must.Do(t, err)
	return value
}

// checkLedger revokes the root, and checks the outcomes of its rows, in any order.
func (r *rig) checkLedger(t testing.TB, root *guardtest.Root, want ...string) {
	t.Helper()
	root.Revoke()
	var got []string
	for _, receipt := range r.ledger(t, root) {
		got = append(got, receipt.Outcome)
	}
	if !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
		t.Errorf("the ledger has %v, want %v", got, want)
	}
}

func (r *rig) root(t testing.TB) *guardtest.Root {
	return guardtest.NewRoot(t, r.Cluster, fmt.Sprint("root-", r.roots.Add(1)), service)
}

// request is written to the socket as it is, since a client would tidy it up.
type request struct {
	line, host, token, key, body string
	headers                      []string
}

func (q request) text() string {
	lines := append([]string{q.line + " HTTP/1.1", "Host: " + cmp.Or(q.host, "proxy")}, q.headers...)
	if !slices.ContainsFunc(lines, func(line string) bool { return strings.HasPrefix(line, "Content-Length") }) {
		lines = append(lines, fmt.Sprint("Content-Length: ", len(q.body)))
	}
	if q.token != "" {
		lines = append(lines, "Rootfence-Token: "+q.token)
	}
	if q.key != "" {
		lines = append(lines, "Idempotency-Key: "+q.key)
	}
	return strings.Join(lines, "\r\n") + "\r\n\r\n" + q.body
}

// reply has the status 0 if the connection failed. Its header has the trailers too.
type reply struct {
	status int
	header http.Header
	body   string
}

func (a reply) reason() reason.Reason { return reason.Reason(a.header.Get(reason.Header)) }

func (a reply) outcome() string { return a.header.Get("Rootfence-Outcome") }

func (a reply) replayed() bool { return a.header.Get("Rootfence-Replayed") == "true" }

func (q request) sendOnce(ctx context.Context, proxy string) reply {
	address := strings.TrimPrefix(proxy, "http://")
	if host, edge, isEdge := strings.Cut(address, "@"); isEdge {
		q.host, address = host, edge
	}
	conn, err := net.Dial("tcp", address)
	if err != nil {
		return reply{}
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	// The proxy may answer before it has read everything, and a failed write shows as a missing answer.
	go func() { _, _ = io.WriteString(conn, q.text()) }()
	response, err := http.ReadResponse(bufio.NewReader(conn), &http.Request{Method: strings.Fields(q.line)[0]})
	if err != nil {
		return reply{}
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return reply{}
	}
	maps.Copy(response.Header, response.Trailer)
	return reply{response.StatusCode, response.Header, string(body)}
}

// send repeats the request until it gets the reason, or "" for the upstream's answer, for as long as an agent would.
func (q request) send(t testing.TB, proxy string, want reason.Reason) (a reply) {
	t.Helper()
	localtest.Eventually(t, func() error {
		a = q.sendOnce(t.Context(), proxy)
		got := a.reason()
		if a.status != 0 && got == want {
			return nil
		}
		err := fmt.Errorf("%.80s got %d %q %.300s, want %q", q.line, a.status, string(got), a.body, string(want))
		if a.status != 0 && !got.Temporary() && !got.Uncertain() {
			t.Fatal(err)
		}
		return err
	})
	if want != "" && !strings.HasPrefix(q.line, "HEAD") {
		checkProblem(t, a)
	}
	return a
}

func checkProblem(t testing.TB, a reply) {
	t.Helper()
	var problem struct {
		Type, Title, Detail string
		Status              int
		Error               struct{ Type, Message string }
	}
	must.Do(t, json.Unmarshal([]byte(a.body), &problem))
	if a.header.Get("Content-Type") != "application/problem+json" || problem.Status != a.status ||
		!strings.HasSuffix(problem.Type, string(a.reason())) || problem.Title == "" || problem.Detail == "" ||
		problem.Error.Type != string(a.reason()) || !strings.Contains(problem.Error.Message, problem.Detail) {
		t.Errorf("%d %v %s is no problem document", a.status, a.header, a.body)
	}
}

// shop is an upstream that keeps its own record, and can void attempts. An order is its body.
type shop struct {
	// before runs ahead of the effect, and after behind it. after may replace the answer.
	before func(order string)
	after  func(w http.ResponseWriter, order string) (answered bool)
	// saysFinished has the resolver declare that an order which it finds has finished.
	saysFinished atomic.Bool
	// resolved counts the calls of the resolver.
	resolved atomic.Int32

	mu       sync.Mutex
	attempts map[string]string
	orders   map[string]int
}

const void = "void"

func newShop() *shop {
	return &shop{
		before: func(string) {}, after: func(http.ResponseWriter, string) bool { return false },
		attempts: map[string]string{}, orders: map[string]int{},
	}
}

func (s *shop) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	switch order := string(body); {
	case err != nil || r.Header.Get("Authorization") != "Bearer "+secret:
		w.WriteHeader(http.StatusUnauthorized)
	case r.URL.Path == "/resolve":
		s.resolved.Add(1)
		found := map[string]any{"outcome": "failed"}
		if order := s.decide(r.Header.Get("Rootfence-Resolve"), void); order != void {
			found = map[string]any{
				"outcome": "committed", "status": http.StatusCreated,
				"contentType": "text/plain", "body": "made " + order, "finished": s.saysFinished.Load(),
			}
		}
		_ = json.NewEncoder(w).Encode(found)
	default:
		s.before(order)
		if s.decide(r.Header.Get("Rootfence-Attempt"), order) == void {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else if !s.after(w, order) {
			w.WriteHeader(http.StatusCreated)
			fmt.Fprint(w, "made ", order)
		}
	}
}

// decide returns what the attempt has become. It does not deduplicate orders, which would hide a resend.
func (s *shop) decide(attempt, fate string) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.attempts[attempt] == "" {
		s.attempts[attempt] = fate
	}
	if fate != void && s.attempts[attempt] != void {
		s.orders[fate]++
	}
	return s.attempts[attempt]
}

func (s *shop) isVoid(attempt string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.attempts[attempt] == void
}

// made returns how often an order was carried out.
func (s *shop) made(order string) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.orders[order]
}

func (s *shop) madeFor(root *guardtest.Root) (n int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for order, times := range s.orders {
		if strings.HasPrefix(order, root.Name+"/") {
			n += times
		}
	}
	return n
}

func order(root *guardtest.Root, key string) request {
	return request{line: "POST /orders", token: root.Token, key: key, body: root.Name + "/" + key}
}

// holds stops the orders whose key is "held" inside the upstream.
type holds struct {
	arrived chan chan struct{}
	ended   <-chan struct{}
}

func newHolds(t *testing.T) *holds { return &holds{make(chan chan struct{}), t.Context().Done()} }

func (h *holds) hold(order string) {
	if !strings.HasSuffix(order, "/held") {
		return
	}
	released := make(chan struct{})
	select {
	case h.arrived <- released:
	case <-h.ended:
	}
	select {
	case <-released:
	case <-h.ended:
	}
}

// begin returns once the root's order is inside the upstream.
// answer gets what its caller got, who hangs up when ctx ends.
func (h *holds) begin(ctx context.Context, root *guardtest.Root, proxy string) (release func(), answer <-chan reply) {
	answered := make(chan reply, 1)
	for {
		go func() { answered <- order(root, "held").sendOnce(ctx, proxy) }()
		select {
		case released := <-h.arrived:
			return func() { close(released) }, answered
		case a := <-answered:
			if !a.reason().Temporary() && !a.reason().Uncertain() {
				panic(fmt.Sprint("the held order was answered with ", a))
			}
		}
	}
}
