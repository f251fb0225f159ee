//go:build integration

package balancers

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/server/edge"
	"github.com/rootfence/rootfence/test/fleet"
	"github.com/rootfence/rootfence/test/must"
	"github.com/rootfence/rootfence/test/stall"
)

// longCall outlasts the three failed checks after which HAProxy takes an edge for down.
const longCall = 5 * time.Second

// shop is an API, and its callers behind a balancer.
type shop struct {
	*fleet.Fleet
	t              *testing.T
	url            string
	stalls         *stall.Meter
	carrier, payer *apiv1.SpawnedCarrier
	// keys counts the calls that have begun, answered those that have ended, and held the long ones at the API.
	keys, answered, held atomic.Int64
}

func (s *shop) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	if r.URL.Path == "/long" {
		s.held.Add(1)
		pause.For(r.Context(), longCall)
	}
	fmt.Fprint(w, r.Method, len(body))
}

func (s *shop) newCaller() *http.Client {
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: must.Get(s.Cluster.File.Config()).TLS}}
	s.t.Cleanup(web.CloseIdleConnections)
	return web
}

// order makes a proxied call.
func (s *shop) order(web *http.Client, url, path string, size int) error {
	// A body that cannot be read twice keeps net/http from sending the request again.
	body := io.NopCloser(strings.NewReader(strings.Repeat("x", size)))
	request := must.Get(http.NewRequest(http.MethodPost, url+path, body))
	request.Host, request.ContentLength = "shop.localhost", int64(size)
	request.Header = http.Header{"Rootfence-Token": {s.carrier.Token}, "Idempotency-Key": {fmt.Sprint(s.keys.Add(1))}}
	reply, err := web.Do(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	if text, _ := io.ReadAll(reply.Body); string(text) != fmt.Sprint(http.MethodPost, size) {
		return fmt.Errorf("%s: %.200s", reply.Status, text)
	}
	return nil
}

// check makes a call again only if the machine has stalled during it.
func (s *shop) check(call func() error) {
	defer s.answered.Add(1)
	for s.Ctx.Err() == nil {
		began := time.Now()
		err := call()
		if err == nil {
			return
		}
		if !s.stalls.During(began, time.Now()) {
			s.t.Error(err)
			return
		}
		stall.CountRerun(s.t)
		time.Sleep(100 * time.Millisecond)
	}
}

// awaitEdge returns once the balancer sends new connections to that edge.
func (s *shop) awaitEdge(name string) {
	security := must.Get(s.Cluster.File.Config()).TLS
	s.Until("the balancer uses "+name, func() bool {
		status, err := edge.Ask(s.Ctx, s.url, security)
		return err == nil && status.Name == name
	})
}

func TestARollingRestartFailsNoCall(t *testing.T) {
	for i, found := range configurations(t) {
		t.Run(fmt.Sprint(found[1], i), func(t *testing.T) {
			s := &shop{t: t, stalls: stall.Start(t)}
			api := httptest.NewServer(s)
			t.Cleanup(api.Close)
			services := append(fleet.StandIns("payments"), local.Protected("shop", api.URL))
			s.Fleet = fleet.Start(t, local.Spec{TLS: true, Shards: 1, Edges: 2, Services: services})
			s.url = "https://" + balance(t, s.Fleet, found[1], found[2])
			s.carrier, s.payer = s.Root("run", 1, "shop")[0], s.Root("pay", 1, "payments")[0]
			s.restartEdges()
		})
	}
}

func (s *shop) restartEdges() {
	for _, url := range []string{s.Cluster.File.Edges[0].URL, s.Cluster.File.Edges[1].URL, s.url} {
		s.Until(url+" serves", func() bool { return s.order(s.newCaller(), url, "/", 1) == nil })
	}
	var callers sync.WaitGroup
	var done atomic.Bool
	defer callers.Wait()
	defer done.Store(true)
	for _, call := range []func(*http.Client) error{
		func(web *http.Client) error { return s.order(web, s.url, "/", 10) },
		func(web *http.Client) error { return s.order(web, s.url, "/", 100<<10) },
		func(web *http.Client) error {
			return commitJSON(web, s.url, fleet.Effect(s.payer, fmt.Sprint(s.keys.Add(1))))
		},
	} {
		for range 2 {
			web := s.newCaller()
			callers.Go(func() {
				for ; !done.Load(); time.Sleep(20 * time.Millisecond) {
					s.check(func() error { return call(web) })
				}
			})
		}
	}
	const longCalls = 4
	for range longCalls {
		web := s.newCaller()
		callers.Go(func() { s.check(func() error { return s.order(web, s.url, "/long", 10) }) })
	}
	s.Until("the long calls have reached the API", func() bool { return s.held.Load() >= longCalls || s.t.Failed() })
	for _, e := range s.Cluster.File.Edges {
		s.Must(s.Cluster.Terminate(e.Name))
		s.Must(s.Cluster.Restart(e.Name))
		s.Must(s.Cluster.WaitReady(s.Ctx))
		s.awaitEdge(e.Name)
		before := s.answered.Load()
		s.Until("calls go on", func() bool { return s.answered.Load() > before+20 })
	}
}
