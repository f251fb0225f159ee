package httpguard_test

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard/httpguard"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/guardtest"
	"github.com/rootfence/rootfence/test/must"
)

func (r *rig) declare(t testing.TB, declarations *apiv1.Declarations) {
	guardtest.Declare(t, r.Cluster, service, declarations)
}

// slowShop answers every order with 504, and works on it until it is told to finish.
type slowShop struct {
	finished atomic.Bool
}

func (s *slowShop) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch {
	case r.URL.Path != "/resolve":
		w.WriteHeader(http.StatusGatewayTimeout)
	case r.Header.Get("X-Tenant") != "acme":
		fmt.Fprint(w, `{"outcome": "failed"}`)
	case s.finished.Load():
		fmt.Fprint(w, `{"outcome": "committed"}`)
	default:
		fmt.Fprint(w, `{"outcome": "open"}`)
	}
}

func TestAPermitBelongsToItsUpstreamAndTenant(t *testing.T) {
	t.Parallel()
	first, second := new(slowShop), httptest.NewServer(new(slowShop))
	defer second.Close()
	r := newRig(t, first, true)
	tenants := []string{"X-Tenant"}
	start := func(token string) reply {
		return request{line: "POST /", token: token, headers: []string{"X-Tenant: acme"}}.send(t, r.proxies[0], "")
	}
	r.set(t, &apiv1.ProxySettings{AllowHeaders: tenants})
	r.declare(t, &apiv1.Declarations{FinalStatuses: []int32{500}})
	early, late := r.root(t), r.root(t)
	start(early.Token)

	r.set(t, &apiv1.ProxySettings{AllowHeaders: tenants, Upstream: second.URL + "/v1"})
	start(late.Token)
	late.RevokeAndBeHeldUp()
	r.declare(t, &apiv1.Declarations{FinalStatuses: []int32{504}})
	r.checkLedger(t, late, "unknown")

	r.restartProxies(t)
	early.RevokeAndBeHeldUp()
	listed := must.Get(localtest.Connect(t, r.File).ListPermits(t.Context(), &apiv1.ListPermitsRequest{}))
	if text := listed.String(); len(listed.Permits) != 1 || strings.Contains(text, "acme") {
		t.Errorf("an auditor is shown %s", text)
	}
	first.finished.Store(true)
	r.checkLedger(t, early, "committed")

	// The first upstream is back, without what was declared about the second.
	r.set(t, &apiv1.ProxySettings{AllowHeaders: tenants})
	if a := start(r.root(t).Token); a.outcome() != "open" {
		t.Errorf("got %v", a)
	}
}

func TestAnEditedConfigurationDecidesNoOlderPermit(t *testing.T) {
	t.Parallel()
	r := newRig(t, new(slowShop), true)
	root := r.root(t)
	request{line: "POST /", token: root.Token, headers: []string{"X-Tenant: acme"}}.send(t, r.embed(t, httpguard.Config{
		Resolver: r.upstream.URL + "/resolve", AllowHeaders: []string{"X-Tenant"},
	}), "")
	open := must.Get(localtest.Connect(t, r.File).Guard(service).OpenAttempts(t.Context(), root.Name))
	for _, c := range []struct {
		base, old, edited string
		isAsked           bool
	}{
		{"/v1/", "", "", true},
		{"/v2", "", "", false},
		{"/v1", secret, "a-rotated-secret", true},
		{"/v1", "application/json", "*/*", true},
		{"/v1", account, "another-account", false},
		{"/v1", "X-Account", "# X-Account", false},
		{"/v1", "Accept", "X-Ledger: 2\nAccept", false},
	} {
		file := filepath.Join(t.TempDir(), "headers")
		must.Do(t, os.WriteFile(file, []byte(strings.Replace(credentials, c.old, c.edited, 1)), 0o600))
		proxy := must.Get(httpguard.New(httpguard.Config{
			Upstream: r.upstream.URL + c.base, Resolver: r.upstream.URL + "/resolve", CredentialFile: file,
		}))
		if found, err := proxy.Resolver.Resolve(t.Context(), open[0]); (err == nil) != c.isAsked {
			t.Errorf("%+v got %v, %v", c, found, err)
		}
	}
}

func TestAnUpstreamEditedInNodeJSONInheritsNoDeclaration(t *testing.T) {
	t.Parallel()
	r := newRig(t, new(slowShop), false)
	outcome := func() string {
		return request{line: "POST /", token: r.root(t).Token}.send(t, r.proxies[0], "").outcome()
	}
	final := &apiv1.Declarations{FinalStatuses: []int32{504}}
	r.declare(t, final)
	if got := outcome(); got != "unknown" {
		t.Fatalf("a declared status is %s", got)
	}

	r.editUpstream(t)
	if got := outcome(); got != "open" {
		t.Errorf("at the new upstream that status is %s", got)
	}
	cluster := localtest.Connect(t, r.File).Cluster(client.Options{})
	health := must.Get(cluster.GetHealth(t.Context(), &apiv1.GetHealthRequest{}))
	if !strings.Contains(strings.Join(health.Problems, "\n"), "edited in node.json") {
		t.Errorf("the problems are %q", health.Problems)
	}

	r.set(t, &apiv1.ProxySettings{Upstream: r.upstream.URL + "/v2"})
	r.declare(t, final)
	if got := outcome(); got != "unknown" {
		t.Errorf("declared again, the status is %s", got)
	}
}

// echo answers as the request's query says.
func echo(w http.ResponseWriter, r *http.Request) {
	query, status := r.URL.Query(), http.StatusOK
	_, _ = fmt.Sscan(query.Get("status"), &status)
	for _, header := range query["header"] {
		name, value, _ := strings.Cut(header, ":")
		w.Header().Set(name, value)
	}
	w.WriteHeader(status)
	fmt.Fprint(w, query.Get("body"))
}

func TestWhatStartsAJob(t *testing.T) {
	t.Parallel()
	var state atomic.Value
	routes := http.NewServeMux()
	routes.HandleFunc("/", echo)
	routes.HandleFunc("/v1/jobs/{id}", func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.PathValue("id") != "7":
			w.WriteHeader(http.StatusNotFound)
		case r.URL.Query().Get("code") != "sesame":
			w.WriteHeader(http.StatusForbidden)
		case state.Load() == "running":
			w.Header().Set("Location", "/v1/jobs/7?code=sesame")
			w.WriteHeader(http.StatusAccepted)
		default:
			fmt.Fprintf(w, `{"state": %q}`, state.Load())
		}
	})
	r := newRig(t, routes, false)
	r.declare(t, &apiv1.Declarations{FinalStatuses: []int32{500}})
	const location, template = "&header=Location:/v1/jobs/7%3Fcode=sesame", "/jobs/{id}?code=sesame"
	for _, c := range []struct{ where, line, first, end, outcome string }{
		{"Location", "POST /?status=200" + location, "open", "done", "committed"},
		{"Location", "POST /?status=201" + location, "open", "rejected", "refused"},
		{"Location", "POST /?status=303" + location, "open", "done", "committed"},
		{"Location", "POST /?status=409" + location, "open", "done", "committed"},
		{"Location", "POST /?status=500" + location, "open", "done", "committed"},
		{"Location", "GET /?status=202" + location, "open", "done", "committed"},
		{"Location", "POST /?status=202" + location, "open", "Done", "committed"},
		{"Location", "POST /orders?status=202" + location, "open", "done", "committed"},
		{"Location", "POST /orders?status=201" + location, "committed", "", "committed"},
		{"Location", "POST /?status=201", "committed", "", "committed"},
		{"Location", "GET /?status=301" + location, "committed", "", "committed"},
		{"Location", "POST /?status=307" + location, "not_processed", "", "not_processed"},
		{template, `DELETE /?body={"id":7,"state":"queued"}`, "open", "done", "committed"},
		{template, `POST /?body={"id":7,"state":"queued"}`, "open", "rejected", "unknown"},
		{template, `POST /?body={"id":7,"state":"done"}`, "committed", "", "committed"},
		{template, `POST /?body={"id":7}`, "open", "done", "committed"},
		{template, `POST /?body={"id":7,"state":null}`, "open", "done", "committed"},
		{template, `POST /orders?body={"state":"queued"}`, "committed", "", "committed"},
		{template, `GET /?body={"id":7,"state":"queued"}`, "committed", "", "committed"},
		{template, `POST /orders?body={"id":8}`, "committed", "", "committed"},
		{template, `POST /orders?body={"id":"ada@example.com"}`, "committed", "", "committed"},
		{"{self}", `POST /orders?body={"self":"/v1/orders/8"}`, "committed", "", "committed"},
	} {
		t.Run(c.line, func(t *testing.T) {
			r.set(t, &apiv1.ProxySettings{Jobs: &apiv1.Jobs{
				Url: c.where, Field: "state", Committed: []string{"done"}, Refused: []string{"rejected"},
				Never: []string{"POST /orders"},
			}})
			state.Store("running")
			root, want := r.root(t), []string{c.outcome}
			if a := (request{line: c.line, token: root.Token}).send(t, r.proxies[0], ""); a.outcome() != c.first {
				t.Fatalf("got %v, want %s", a, c.first)
			}
			if c.end != "" {
				// The agent's own polls, at any proxy, may have started jobs, and end as the job does.
				polled := "committed"
				if c.end == "rejected" {
					polled = "refused"
				}
				for _, proxy := range r.proxies {
					a := request{line: "GET /jobs/7?code=sesame&wait=1", token: root.Token}.send(t, proxy, "")
					if want = append(want, polled); a.status != http.StatusAccepted || a.outcome() != "open" {
						t.Errorf("a poll got %v", a)
					}
				}
				root.RevokeAndBeHeldUp()
				state.Store(c.end)
			}
			r.checkLedger(t, root, want...)
			if rows := fmt.Sprint(r.ledger(t, root)); strings.Contains(rows, "sesame") {
				t.Errorf("an export has %s", rows)
			}
		})
	}
}

func TestAJobThatWasSeenRunningIsNotEndedByAnError(t *testing.T) {
	t.Parallel()
	var polls atomic.Int32
	routes := http.NewServeMux()
	routes.HandleFunc("/", echo)
	routes.HandleFunc("/v1/jobs/7", func(w http.ResponseWriter, _ *http.Request) {
		if polls.Add(1) > 1 {
			w.WriteHeader(http.StatusBadRequest)
		}
		fmt.Fprint(w, `{"state": "running"}`)
	})
	r := newRig(t, routes, false)
	r.set(t, &apiv1.ProxySettings{Jobs: &apiv1.Jobs{Url: "/jobs/{id}", Field: "state", Committed: []string{"done"}}})
	root := r.root(t)
	request{line: `POST /?body={"id":7}`, token: root.Token}.send(t, r.proxies[0], "")
	for polls.Load() < 3 && !t.Failed() {
		root.RevokeAndBeHeldUp()
	}
}

func TestS3sAnswers(t *testing.T) {
	t.Parallel()
	var zipped bytes.Buffer
	writer := gzip.NewWriter(&zipped)
	must.Get(io.WriteString(writer, secret))
	must.Do(t, writer.Close())
	r := newRig(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("X-Amz-Request-Id", "1")
		if echo(w, r); r.URL.Query().Has("leak") {
			_, _ = w.Write(zipped.Bytes())
		}
	}), false)
	token := r.root(t).Token
	inside := func(code string) string {
		return "body=<?xml%20version='1.0'?>%0A%20%20<Error><Code>" + code + "</Code></Error>"
	}
	for line, want := range map[string]string{
		"POST /?" + inside("InternalError"): "open", "PUT /?" + inside("SlowDown"): "open",
		"POST /?" + inside("InvalidPart"): "refused", "GET /?" + inside("InternalError"): "committed",
		"POST /?body=<DeleteResult><Error><Code>InternalError</Code></Error></DeleteResult>": "committed",
		"GET /?body=a&header=Content-Encoding:br":                                            "committed",
		"GET /?body=a&header=Content-Encoding:gzip":                                          "committed",
		"GET /?body=a&header=Content-Encoding:aws-chunked":                                   "committed",
		"POST /?uploadId=1": "open", "POST /?uploadId=1&body=<CompleteMultipartUploadResult/>": "committed",
		"POST /?status=421": "not_processed", "POST /?status=407": "not_processed",
	} {
		if a := (request{line: line, token: token}).send(t, r.proxies[0], ""); a.outcome() != want {
			t.Errorf("%s got %v, want %s", line, a, want)
		}
	}
	leak := request{line: "GET /?leak&header=Content-Encoding:gzip", token: token}
	leak.send(t, r.proxies[0], reason.AnswerUnavailable)
}

func TestObserveModeSendsARequestOnce(t *testing.T) {
	t.Parallel()
	var hungUp atomic.Int32
	r := newRig(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("hang-up") {
			hungUp.Add(1)
			panic(http.ErrAbortHandler)
		}
	}), false)
	cluster := localtest.Connect(t, r.File).Cluster(client.Options{})
	must.Get(cluster.Observe(t.Context(), &apiv1.ObserveRequest{Service: service, On: new(true)}))
	for _, q := range []request{{line: "POST /?hang-up", key: "k"}, {line: "GET /?hang-up"}} {
		// This leaves an idle connection.
		localtest.Eventually(t, func() error {
			if a := (request{line: "POST /"}).sendOnce(t.Context(), r.proxies[0]); a.outcome() != "unfenced" {
				return errors.New(a.body)
			}
			return nil
		})
		if a := q.sendOnce(t.Context(), r.proxies[0]); a.reason() != reason.OutcomeUnknown || hungUp.Swap(0) != 1 {
			t.Errorf("%s got %v, and did not arrive once", q.line, a)
		}
	}
}
