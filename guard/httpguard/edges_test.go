package httpguard_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard/internal/outbound"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/backoff"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/dev/drill/fault"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/server/port"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

// quoter is an upstream that answers with the path, and with every credential that it has been sent.
type quoter struct {
	mu   sync.Mutex
	seen []string
}

func (q *quoter) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if sent := strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "); !slices.Contains(q.seen, sent) {
		q.seen = append(q.seen, sent)
	}
	fmt.Fprint(w, r.URL.Path, " ", q.seen)
}

func (q *quoter) isQuotedIn(text string) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return slices.ContainsFunc(q.seen, func(secret string) bool { return strings.Contains(text, secret) })
}

func (q *quoter) count() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.seen)
}

func TestTheHostNameChoosesAnEdgesProxy(t *testing.T) {
	t.Parallel()
	api := newShop()
	r := newRigOn(t, local.Spec{Edges: 1}, api, false)
	root, edge := r.root(t), r.File.Edges[0].URL
	if a := order(root, "one").send(t, r.edges[0], ""); a.status != http.StatusCreated {
		t.Errorf("the order got %v", a)
	}
	if a := order(root, "one").send(t, r.proxies[0], ""); !a.replayed() {
		t.Errorf("its retry at a node got %v", a)
	}
	for host, want := range map[string]reason.Reason{
		"CRM": "", "crm.localhost:1": "", "other.example": reason.NotFound, "127.0.0.1": reason.NotFound,
	} {
		q := order(root, "one")
		q.host = host
		if want == "" {
			q.send(t, edge, want)
		} else if a := q.sendOnce(t.Context(), edge); a.reason() != want {
			t.Errorf("the host %s got %v", host, a)
		}
	}
	getMap := request{line: "POST /rootfence.v1.Cluster/GetMap", headers: []string{"Content-Type: application/json"}}
	if a := getMap.send(t, r.edges[0], ""); !strings.Contains(a.body, "clusterId") {
		t.Errorf("a call of the API at the proxy's host got %v", a)
	}
	root.Revoke()
	order(root, "two").send(t, r.edges[0], reason.Revoked)
	if root.CheckCertified(1); api.madeFor(root) != 1 {
		t.Errorf("the API made %d orders", api.madeFor(root))
	}
}

func (r *rig) endObserving(t *testing.T) {
	cluster := localtest.Connect(t, r.File).Cluster(client.Options{})
	localtest.Eventually(t, func() error {
		ended, err := cluster.Observe(t.Context(), &apiv1.ObserveRequest{Service: service, On: new(false)})
		if err == nil && ended.State != "off" {
			return fmt.Errorf("observe mode is %s", ended.State)
		}
		return err
	})
}

func TestAnEdgeHasEachChangeWhenItReturns(t *testing.T) {
	t.Parallel()
	r := newRigOn(t, local.Spec{Edges: 1}, &quoter{}, false)
	call := request{line: "POST /a", token: r.root(t).Token}
	call.send(t, r.edges[0], "")
	for i := range 5 {
		base := fmt.Sprint("/v", i+2)
		r.set(t, &apiv1.ProxySettings{Upstream: r.upstream.URL + base})
		if a := call.send(t, r.edges[0], ""); !strings.HasPrefix(a.body, base+"/a") {
			t.Errorf("after %s was set, the API answered %q", base, a.body)
		}
	}

	r.observe(t)
	request{line: "GET /a"}.send(t, r.edges[0], "")
	r.endObserving(t)
	request{line: "GET /a"}.send(t, r.edges[0], reason.Unauthenticated)
}

// The edge can still open permits here, so only its lease keeps its calls from the old upstream.
func TestAnEdgeThatMissedAChangeSendsNothingByTheOldSettings(t *testing.T) {
	t.Parallel()
	network := must.Get(fault.StartProxy())
	defer network.Close()
	r := newRigOn(t, local.Spec{Edges: 1, PeerProxy: network.Address()}, &quoter{}, false)
	call, edge := request{line: "POST /a", token: r.root(t).Token}, r.File.Edges[0].Name
	call.send(t, r.edges[0], "")
	network.Route(func(a, b string) bool { return a != edge && b != edge || !strings.Contains(a+b, "authority") })
	set := must.Get(localtest.Connect(t, r.File).Cluster(client.Options{}).SetService(t.Context(),
		&apiv1.SetServiceRequest{Service: service, Settings: &apiv1.ProxySettings{Upstream: r.upstream.URL + "/v2"}}))
	if a := call.sendOnce(t.Context(), r.edges[0]); a.reason() != reason.StaleView {
		t.Errorf("once the change had returned, the edge answered %v", a)
	}
	if !slices.Contains(set.Unconfirmed, edge) {
		t.Errorf("the change names %v as silent", set.Unconfirmed)
	}
	network.Route(func(string, string) bool { return true })
	if a := call.send(t, r.edges[0], ""); !strings.HasPrefix(a.body, "/v2/a") {
		t.Errorf("the API answered %q", a.body)
	}
}

// oauthFile returns a credential file whose provider gives tokens that have nothing in common.
func oauthFile(t *testing.T) []byte {
	provider := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprintf(w, `{"access_token": %q, "token_type": "bearer", "expires_in": 3600}`, rand.Text())
	}))
	t.Cleanup(provider.Close)
	return []byte("oauth_token_url = " + provider.URL + "\noauth_client_id = shop\n" +
		"oauth_client_secret = the-clients-password\n")
}

func TestEdgesAndNodesMaskEachOthersSecrets(t *testing.T) {
	t.Parallel()
	api := &quoter{}
	r := newRigOn(t, local.Spec{Edges: 2}, api, false)
	call, file := request{line: "POST /a", token: r.root(t).Token}, r.credentialFile+".oauth"
	call.send(t, r.edges[0], "")
	must.Do(t, os.WriteFile(file, oauthFile(t), 0o600))
	r.set(t, &apiv1.ProxySettings{CredentialFile: file})

	// The second edge comes back with an empty disk, and can learn the former secret only from the others.
	second := r.File.Edges[1]
	must.Do(t, errors.Join(r.Kill(second.Name), os.Remove(r.credentialFile)))
	must.Do(t, errors.Join(os.RemoveAll(must.Get(config.LoadEdge(second.Config)).DataDir), r.Restart(second.Name)))
	for _, proxy := range slices.Concat(r.edges, r.proxies[:1], r.edges) {
		if a := call.send(t, proxy, ""); api.isQuotedIn(a.body) {
			t.Errorf("%s let a secret through: %s", proxy, a.body)
		}
	}
	if api.count() < 4 {
		t.Errorf("the API was sent only %d secrets", api.count())
	}
}

// An edge reads the credential file only for a request, so an idle one still has the secret from before.
func TestAnIdleEdgeDoesNotBringAnEndedSecretBack(t *testing.T) {
	t.Parallel()
	var asked atomic.Int32
	file := filepath.Join(t.TempDir(), "headers")
	must.Do(t, os.WriteFile(file, []byte(credentials), 0o600))
	synctest.Test(t, func(t *testing.T) {
		keeper := outbound.NewKeeper(slog.Default(), nil)
		must.Get(keeper.Use("http://127.0.0.1", file))
		keeper.NoteWith(func(context.Context, *apiv1.NoteSecretsRequest) (*apiv1.NoteSecretsResponse, error) {
			asked.Add(1)
			return &apiv1.NoteSecretsResponse{}, nil
		})
		keeper.Current()
		time.Sleep(time.Minute)
		must.Do(t, keeper.Problem())
		if synctest.Wait(); asked.Load() != 1 {
			t.Errorf("one request and one health check told the cluster of the secret %d times", asked.Load())
		}
	})
}

func TestNothingPassesAFailingEdgeAfterAnAcknowledgement(t *testing.T) {
	t.Parallel()
	network := must.Get(fault.StartProxy())
	defer network.Close()
	api := newShop()
	api.saysFinished.Store(true)
	r := newRigOn(t, local.Spec{Edges: 1, PeerProxy: network.Address()}, api, true)
	route := func(isUp bool) func(string) error {
		return func(edge string) error {
			network.Route(func(a, b string) bool { return isUp || a != edge && b != edge })
			return nil
		}
	}
	for _, f := range []struct{ begin, end func(edge string) error }{
		{r.Kill, r.Restart}, {r.Pause, r.Resume}, {route(false), route(true)},
	} {
		root := r.root(t)
		var agents sync.WaitGroup
		for agent := range 16 {
			agents.Go(func() {
				for i := 0; t.Context().Err() == nil; i++ {
					a := order(root, fmt.Sprint(agent, "-", i)).sendOnce(t.Context(), r.edges[0])
					if a.reason() == reason.Revoked {
						return
					} else if a.status != http.StatusCreated {
						backoff.Wait(t.Context(), 4)
					}
				}
			})
		}
		localtest.Eventually(t, func() error {
			if made := api.madeFor(root); made < 50 {
				return fmt.Errorf("only %d orders were made", made)
			}
			return nil
		})
		must.Do(t, f.begin(r.File.Edges[0].Name))
		open, began := len(root.OpenPermits()), time.Now()
		root.Revoke()
		made := api.madeFor(root)
		t.Logf("the revoke met %d open permits, and took %v", open, time.Since(began))
		must.Do(t, f.end(r.File.Edges[0].Name))
		agents.Wait()
		if root.CheckCertified(made); api.madeFor(root) != made {
			t.Errorf("%s had %d orders when it was acknowledged, and %d later", root.Name, made, api.madeFor(root))
		}
	}
}

// The test keeps the holder alive in the sink's eyes, so the revoke cannot be ended by the holder's silence.
func TestOnlyAFinishedFindingEndsALiveHoldersPermit(t *testing.T) {
	t.Parallel()
	api, held := newShop(), newHolds(t)
	api.after = func(_ http.ResponseWriter, order string) bool {
		held.hold(order)
		return false
	}
	r := newRigOn(t, local.Spec{Edges: 1}, api, true)
	root, sink := r.root(t), localtest.Connect(t, r.File).Sink(service, client.Options{})
	held.begin(t.Context(), root, r.edges[0])
	must.Do(t, r.Kill(r.File.Edges[0].Name))
	list := &apiv1.ListPermitsRequest{VoidableOnly: true}
	check := &apiv1.CheckPermitRequest{}
	localtest.Eventually(t, func() error {
		page, err := sink.ListPermits(t.Context(), list)
		if len(page.GetPermits()) != 1 || page.Permits[0].SilenceMs < 500 {
			return fmt.Errorf("the open permits are %v: %w", page, err)
		}
		check.Permit = page.Permits[0].Permit
		return nil
	})
	var checking sync.WaitGroup
	t.Cleanup(checking.Wait)
	checking.Go(func() {
		pause.Every(t.Context(), time.Second, func() { _, _ = sink.CheckPermit(t.Context(), check) })
	})
	root.RevokeAndBeHeldUp()
	localtest.Eventually(t, func() error {
		if asked := api.resolved.Load(); asked < 6 {
			return fmt.Errorf("the resolver was asked %d times", asked)
		}
		return nil
	})
	root.RevokeAndBeHeldUp()
	api.saysFinished.Store(true)
	root.Revoke()
	root.CheckCertified(1)
}

func TestARestartedEdgeReportsItsPermitsHolderDead(t *testing.T) {
	t.Parallel()
	api, held := newShop(), newHolds(t)
	api.before = held.hold
	r := newRigOn(t, local.Spec{Edges: 1}, api, false)
	root, edge := r.root(t), r.File.Edges[0].Name
	held.begin(t.Context(), root, r.edges[0])
	must.Do(t, r.Kill(edge))
	root.RevokeAndBeHeldUp()
	must.Do(t, r.Restart(edge))
	sink := localtest.Connect(t, r.File).Sink(service, client.Options{})
	localtest.Eventually(t, func() error {
		page, err := sink.ListPermits(t.Context(), &apiv1.ListPermitsRequest{})
		if err == nil && (len(page.Permits) != 1 || page.Permits[0].HolderState != ident.HolderStopped) {
			return fmt.Errorf("the open permits are %v", page.Permits)
		}
		return err
	})
}

func TestAStoppingEdgeLetsItsCallsEnd(t *testing.T) {
	t.Parallel()
	api, held := newShop(), newHolds(t)
	api.before = held.hold
	r := newRigOn(t, local.Spec{Edges: 1}, api, false)
	root := r.root(t)
	release, answer := held.begin(t.Context(), root, r.edges[0])
	// That the call outlasts the drain of the edge's other calls is what is tested.
	time.AfterFunc(port.DrainTimeout+time.Second, release)
	must.Do(t, r.Terminate(r.File.Edges[0].Name))
	if a := <-answer; a.status != http.StatusCreated {
		t.Errorf("the order got %v", a)
	}
	r.checkLedger(t, root, "committed")
}
