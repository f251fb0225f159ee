package promises

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/test/fleet"
)

const (
	crm = "crm"
	// finishedWithin is far more than the API below ever takes, so that declaring it is true on a busy machine too.
	finishedWithin = 2 * time.Second
)

// api is an HTTP API with no resolver. A path's last segment is the status to answer with, or "hang-up".
type api struct {
	mu sync.Mutex
	// finished has when the last request of each root ended, and runs how often each write was carried out.
	finished map[string]time.Time
	runs     map[string]int
	requests atomic.Int64
	// arrived, if set, hears of each request before it is carried out.
	arrived atomic.Pointer[func(path string)]
}

func (a *api) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	a.requests.Add(1)
	if arrived := a.arrived.Load(); arrived != nil {
		(*arrived)(r.URL.Path)
	}
	time.Sleep(20 * time.Millisecond) // The API's work, which keeps requests under way for a fault to hit.
	segments := strings.Split(r.URL.Path, "/")
	status, _ := strconv.Atoi(segments[len(segments)-1])
	a.mu.Lock()
	if r.Method == http.MethodPost && status != http.StatusTooManyRequests {
		a.finished[segments[1]] = time.Now()
		a.runs[r.URL.Path]++
	}
	a.mu.Unlock()
	if status == 0 {
		panic(http.ErrAbortHandler)
	}
	w.WriteHeader(status)
}

// proxied is a cluster whose one service is a proxy to an api, with the usual declarations.
type proxied struct {
	*fleet.Fleet
	api     *api
	nodes   []string
	proxies []string
}

func startProxied(t *testing.T) *proxied {
	p := &proxied{api: &api{finished: map[string]time.Time{}, runs: map[string]int{}}}
	server := httptest.NewServer(p.api)
	t.Cleanup(server.Close)
	service := local.Protected(crm, server.URL)
	service.Declarations = config.Declarations{
		FinalStatuses: []int32{500}, ReadsHaveNoEffects: true, FinishedWithinMs: uint32(finishedWithin.Milliseconds()),
	}
	p.Fleet = fleet.Start(t, local.Spec{Services: []local.Service{service}, Shards: 1})
	for _, node := range p.Cluster.File.Nodes {
		if node.ProxyURL != "" {
			p.nodes, p.proxies = append(p.nodes, node.Name), append(p.proxies, node.ProxyURL)
		}
	}
	return p
}

// send uses the path as the key too. Whatever comes back, the API's record is what counts.
func (p *proxied) send(ctx context.Context, proxy, token, method, path string) {
	request, err := http.NewRequestWithContext(ctx, method, proxy+path, nil)
	if err != nil {
		p.Error(err)
		return
	}
	request.Header.Set("Rootfence-Token", token)
	request.Header.Set("Idempotency-Key", path)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		time.Sleep(10 * time.Millisecond) // An agent backs off from a proxy that is down.
		return
	}
	_, _ = io.Copy(io.Discard, response.Body)
	response.Body.Close()
}

func (p *proxied) awaitRequests(more int64) {
	target := p.api.requests.Load() + more
	p.Until("more requests", func() bool { return p.api.requests.Load() >= target })
}

// killInMidRequest kills a proxy once a write of the root has arrived through it, and before that is carried out.
func (p *proxied) killInMidRequest(node int, root string) {
	token, path := p.Root(root, 1, crm)[0].Token, "/"+root+"/orphan/200"
	killed := make(chan error, 1)
	p.api.arrived.Store(new(func(arrived string) {
		if arrived == path {
			killed <- p.Cluster.Kill(p.nodes[node])
		}
	}))
	p.Until("the kill", func() bool {
		if len(killed) == 0 {
			p.send(p.Ctx, p.proxies[node], token, http.MethodPost, path)
		}
		return len(killed) > 0
	})
	p.Must(<-killed)
}

func TestDeclarationsLeaveNoRevokeWaitingForAPerson(t *testing.T) {
	p := startProxied(t)
	calls := []string{"POST 200", "POST 201", "POST 404", "POST 429", "POST 500", "POST 502", "POST 202",
		"POST hang-up",
		"GET 200", "GET 503", "POST 200", "POST 200"}
	ctx, stop := context.WithCancel(p.Ctx)
	var agents sync.WaitGroup
	defer agents.Wait()
	defer stop()
	roots := []string{"a", "b", "c", "d"}
	for _, root := range roots {
		for i, carrier := range p.Root(root, 12, crm) {
			agents.Go(func() {
				for n := 0; ctx.Err() == nil; n++ {
					method, status, _ := strings.Cut(calls[(i+n)%len(calls)], " ")
					path := fmt.Sprintf("/%s/%d-%d/%s", root, i, n, status)
					// The retry goes to another node.
					p.send(ctx, p.proxies[i%3], carrier.Token, method, path)
					p.send(ctx, p.proxies[(i+1)%3], carrier.Token, method, path)
				}
			})
		}
	}
	acknowledged := map[string]time.Time{}
	for i, root := range roots {
		p.awaitRequests(300)
		if i < len(p.nodes) {
			p.killInMidRequest(i, root)
			p.Must(p.Cluster.Restart(p.nodes[i]))
			p.Must(p.Cluster.WaitReady(p.Ctx))
		}
		began := time.Now()
		p.Acknowledge(root)
		acknowledged[root] = time.Now()
		t.Logf("%s was acknowledged after %v", root, time.Since(began))
	}
	stop()
	agents.Wait()

	reliedOn, orphans := map[string]int{}, 0
	for _, root := range roots {
		if c := p.Certificate(root); !c.Final || c.Forced {
			t.Errorf("the certificate of %s is %s", root, c.Verdict)
		}
		for row, err := range p.Client.Acceptances(p.Ctx, fleet.First(root)) {
			p.Must(err)
			reliedOn[row.Outcome+" "+row.Declaration]++
			if row.Outcome == "unknown" && strings.HasSuffix(row.Key, "/200") {
				orphans++
			}
		}
	}
	t.Logf("%d writes lost their holder; rows: %v", orphans, reliedOn)
	for _, want := range []string{
		"committed ", "refused ", "not_processed ", "read reads-have-no-effects",
		"unknown final-status=500", "unknown finished-within=2s",
	} {
		if reliedOn[want] == 0 {
			t.Errorf("no row is %q", want)
		}
	}
	if orphans < len(p.nodes) {
		t.Error("a kill left no permit open")
	}
	p.api.mu.Lock()
	defer p.api.mu.Unlock()
	for root, at := range acknowledged {
		if p.api.finished[root].After(at) {
			t.Errorf("P1: a write of %s ended after its acknowledgement", root)
		}
	}
	for path, runs := range p.api.runs {
		if runs > 1 {
			t.Errorf("P7: %s was carried out %d times", path, runs)
		}
	}
}

func TestTheDeclaredTimeDoesNotRunForAHolderThatMayBeAlive(t *testing.T) {
	p := startProxied(t)
	carrier, holder := p.Root("run", 1, crm)[0], p.nodes[0]
	paused := make(chan error, 1)
	p.api.arrived.Store(new(func(string) { paused <- p.Cluster.Pause(holder) }))
	var agent sync.WaitGroup
	agent.Go(func() {
		for p.api.requests.Load() == 0 && p.Ctx.Err() == nil {
			p.send(p.Ctx, p.proxies[0], carrier.Token, http.MethodPost, "/run/1/200")
		}
	})
	p.Must(<-paused)
	// Another node's restart proves nothing about this holder.
	p.Must(p.Cluster.Kill(p.nodes[1]))
	p.Must(p.Cluster.Restart(p.nodes[1]))
	p.Pending(fleet.Revocation("run"))
	p.Must(p.Cluster.Resume(holder))
	p.Must(p.Cluster.WaitReady(p.Ctx))
	agent.Wait()
	p.Acknowledge("run")
	p.Certified("run", carrier, certificate.AcceptedBeforeCut, 1)

	// This holder stays paused until the sink has long counted it as silent, and is then killed and restarted.
	carrier = p.Root("second", 1, crm)[0]
	agent.Go(func() {
		for p.api.requests.Load() == 1 && p.Ctx.Err() == nil {
			p.send(p.Ctx, p.proxies[0], carrier.Token, http.MethodPost, "/second/1/200")
		}
	})
	p.Must(<-paused)
	p.Pending(fleet.Revocation("second"))
	p.Until("a silent holder", func() bool {
		state, _ := p.Client.GetRevocation(p.Ctx, &apiv1.RootEpoch{Root: "second"})
		if state.GetAcknowledged() {
			t.Fatal("the revoke was acknowledged while its holder was only paused")
		}
		return len(state.GetWaitingOn()) == 1 && state.WaitingOn[0].HolderState == "silent"
	})
	p.Must(p.Cluster.Kill(holder))
	p.Must(p.Cluster.Restart(holder))
	agent.Wait()
	p.Acknowledge("second")
	p.Certified("second", carrier, certificate.Indeterminate, 0)
}
