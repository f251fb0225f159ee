package httpguard_test

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

func TestANodeThatMissedAChangeAdmitsNothingByTheOldSettings(t *testing.T) {
	t.Parallel()
	var deletes atomic.Int32
	r := newRig(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodDelete {
			deletes.Add(1)
		}
	}), false)
	token, proxy := r.root(t).Token, r.proxies[0]
	request{line: "POST /orders", token: token}.send(t, proxy, "")

	must.Do(t, r.Pause(r.nodes[0]))
	cluster := localtest.Connect(t, r.File).Cluster(client.Options{})
	began := time.Now()
	set := must.Get(cluster.SetService(t.Context(), &apiv1.SetServiceRequest{
		Service: service, Settings: &apiv1.ProxySettings{Allow: []string{"POST /orders"}},
	}))
	if !slices.Contains(set.Unconfirmed, r.nodes[0]) || time.Since(began) < control.KeyLease {
		t.Errorf("the change returned after %v, with %v silent", time.Since(began), set.Unconfirmed)
	}
	const calls = 16
	answers := make(chan reply, calls)
	for range calls {
		go func() { answers <- request{line: "DELETE /everything", token: token}.sendOnce(t.Context(), proxy) }()
	}
	must.Do(t, r.Resume(r.nodes[0]))
	for range calls {
		<-answers
	}
	request{line: "DELETE /everything", token: token}.send(t, proxy, reason.Forbidden)
	if n := deletes.Load(); n > 0 {
		t.Errorf("%d forbidden calls reached the API", n)
	}
}

// The view of the authority outlasts the lease on the settings here, so only that lease can refuse.
func TestWithoutItsLeaseANodeAnswersOnlyReplays(t *testing.T) {
	t.Parallel()
	r := newRigOn(t, local.Spec{Lease: time.Minute}, http.HandlerFunc(echo), false)
	token := r.root(t).Token
	earlier := request{line: "POST /", token: token, key: "k"}
	earlier.send(t, r.proxies[0], "")
	for _, node := range r.File.Nodes {
		if node.ProxyURL == "" {
			must.Do(t, r.Pause(node.Name))
		}
	}
	// The lease's end is what is tested.
	time.Sleep(control.KeyLease)
	for _, proxy := range r.proxies {
		for _, key := range []string{"", "new"} {
			request{line: "POST /", token: token, key: key}.send(t, proxy, reason.StaleView)
		}
		if a := earlier.send(t, proxy, ""); !a.replayed() {
			t.Errorf("a retry got %v", a)
		}
	}
}

func TestARequestWhoseBodyOutlastsTheSettingsIsRefused(t *testing.T) {
	t.Parallel()
	var arrived atomic.Int32
	r := newRig(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { arrived.Add(1) }), false)
	q := request{line: "POST /", token: r.root(t).Token, body: "{}", headers: []string{"Expect: 100-continue"}}
	conn := must.Get(net.Dial("tcp", strings.TrimPrefix(r.proxies[0], "http://")))
	defer conn.Close()
	answers := bufio.NewReader(conn)
	must.Get(io.WriteString(conn, strings.TrimSuffix(q.text(), "}")))
	// The proxy asks for the body once it has taken the rules.
	must.Do(t, must.Get(http.ReadResponse(answers, nil)).Body.Close()) //nolint:bodyclose // It is closed.
	r.set(t, &apiv1.ProxySettings{Upstream: r.upstream.URL + "/v2"})
	must.Get(io.WriteString(conn, "}"))
	answer, err := http.ReadResponse(answers, nil)
	must.Do(t, err)
	defer answer.Body.Close()
	if got := answer.Header.Get(reason.Header); got != string(reason.StaleView) || arrived.Load() > 0 {
		t.Errorf("it got %d %s, and %d requests reached the API", answer.StatusCode, got, arrived.Load())
	}
}
