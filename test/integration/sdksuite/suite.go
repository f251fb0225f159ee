//go:build integration

package sdksuite

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/test/must"
)

// Run runs each case on a cluster of its own.
func Run(t *testing.T, driver Driver) {
	run := func(name string, spec local.Spec, test func(*world)) {
		t.Run(name, func(t *testing.T) { test(newWorld(t, driver, spec)) })
	}
	small := local.Spec{Colocate: true}
	run("calls over TLS", local.Spec{TLS: true, Partitions: 2}, calls)
	run("calls through an edge", local.Spec{TLS: true, Colocate: true, Edges: 1}, calls)
	run("paused before its effect", small, pausedBeforeItsEffect)
	run("killed before its effect", small, killedBeforeItsEffect)
	run("killed after its effect", small, killedAfterItsEffect)
	run("killed and restarted", small, killedAndRestarted)
	run("slow but alive", small, slowButAlive)
	run("a sibling waits for its upstream key", small, siblingWaits)
	run("scopes", small, scopes)
	run("outside answers", small, outsideAnswers)
	run("answers of other types", small, foreignAnswers)
	run("the token goes only to the proxy", small, tokenOnlyToTheProxy)
	run("declared answers", small, declaredAnswers)
	run("an attempt that cannot be voided", small, unvoidable)
	run("the life of a root", small, lifeOfARoot)
	run("renewing, suspending, finishing and blocking", small, lifecycle)
	run("stopping and finishing a carrier", small, stops)
	run("before a revoke and after it", small, beforeAndAfter)
	run("a forced revoke", small, forcedRevoke)
	run("a revoke races load while nodes fail", small, revokeRacesLoad)
	t.Run("calls at added partitions", func(t *testing.T) {
		calls(newGrownWorld(t, driver, local.Spec{TLS: true, Partitions: 1}, 4))
	})
	t.Run("resolving at an added partition", func(t *testing.T) {
		killedAfterItsEffect(newGrownWorld(t, driver, small, 4))
	})
	t.Run("a protected API", func(t *testing.T) { protectedAPI(t, driver) })
}

func calls(w *world) {
	a := w.agent()
	spawn := request{Op: "spawn", Token: w.token, Service: atomicService, Key: "child"}
	child := w.expect(a.decide(spawn), "").Token
	if again := a.decide(spawn); again.Token != child {
		w.t.Errorf("spawning the name again gave %+v", again)
	}
	w.expect(a.decide(request{Op: "commit", Token: child, Service: atomicService, Key: "by the child"}), "committed")
	w.expect(a.decide(request{Op: "guard", Token: child, Service: externalService, Key: "k"}), "FORBIDDEN")
	for _, effect := range []request{w.atomic("clé"), w.guarded("clé")} {
		first, second := w.expect(a.decide(effect), "committed"), w.expect(a.decide(effect), "committed")
		if !second.Replayed || second.Result != first.Result || effect.Op == "guard" && first.Result != "done" {
			w.t.Errorf("%s gave %+v, and then %+v", effect.Op, first, second)
		}
	}
	url := w.cluster.File.Nodes[0].URL
	keyless := startAgent(w.t, w.driver, "", url, w.upstream.URL, w.cluster.File.CAFile)
	w.expect(keyless.decide(w.atomic("clé")), "committed")
	w.expect(keyless.decide(w.guarded("k")), "UNAUTHENTICATED")
	w.expect(startAgent(w.t, w.driver, w.key, url, w.upstream.URL, "").begin(w.guarded("untrusted"))(), "UNAVAILABLE")

	w.revoke()
	spawn.Key = "late"
	for _, late := range []request{spawn, w.atomic("late"), w.guarded("late")} {
		w.expect(a.decide(late), "REVOKED")
	}
	w.expectKeys("the ledger", w.ledger(atomicService), "by the child", "clé")
	w.expectKeys("the upstream", w.upstream.effects(), "clé")
}

func siblingWaits(w *world) {
	a, sibling := w.agent(), w.guarded("k")
	spawn := request{Op: "spawn", Token: w.token, Service: externalService, Key: "sibling"}
	sibling.Token = w.expect(a.decide(spawn), "").Token
	finish := w.upstream.catch(a, w.guarded("k"), "/before")
	w.expect(a.begin(sibling)(), "IN_PROGRESS")
	w.expect(finish(), "committed")
	w.expect(a.decide(sibling), "committed")
}

func pausedBeforeItsEffect(w *world) {
	holder := w.agent()
	finish := w.upstream.catch(holder, w.guarded("k"), "/before")
	holder.signal(syscall.SIGSTOP)
	w.cut()
	w.resolver()
	w.revoke()
	holder.signal(syscall.SIGCONT)
	w.expect(finish(), "UNAVAILABLE")
	w.expect(holder.decide(w.guarded("k")), "REVOKED")
	w.expectKeys("the upstream", w.upstream.effects())
	w.expectKeys("the ledger", w.ledger(externalService))
}

func killedBeforeItsEffect(w *world) {
	holder := w.agent()
	w.upstream.catch(holder, w.guarded("k"), "/before")
	holder.signal(syscall.SIGKILL)
	if got := w.expect(w.resolver().decide(w.guarded("k")), "committed"); got.Replayed {
		w.t.Error("the next holder did not act")
	}
	w.revoke()
	w.expectKeys("the upstream", w.upstream.effects(), "k")
	w.expectKeys("the ledger", w.ledger(externalService), "k")
}

func killedAfterItsEffect(w *world) {
	holder := w.agent()
	w.upstream.catch(holder, w.guarded("k"), "/after")
	holder.signal(syscall.SIGKILL)
	w.cut()
	next := w.resolver()
	w.revoke()
	if got := w.expect(next.decide(w.guarded("k")), "committed"); !got.Replayed {
		w.t.Error("the next holder acted again")
	}
	w.expectKeys("the upstream", w.upstream.effects(), "k")
	w.expectKeys("the ledger", w.ledger(externalService), "k")
}

// slowButAlive has a rival want the key for three times the silence that would cost the holder its permit.
func slowButAlive(w *world) {
	holder, rival, effect := w.agent(), w.resolver(), w.guarded("k")
	finish := w.upstream.catch(holder, effect, "/before")
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		if got := rival.begin(effect)(); got.Kind == "final" || got.Reason == "" {
			w.t.Fatalf("the rival got %+v", got)
		}
	}
	if got := finish(); got.told() != "committed" {
		w.t.Fatalf("the holder got %+v", got)
	}
	w.expectKeys("the upstream", w.upstream.effects(), "k")
}

func revokeRacesLoad(w *world) {
	a := w.resolver()
	var workers sync.WaitGroup
	defer workers.Wait()
	var acknowledged atomic.Bool
	var mu sync.Mutex
	confirmed := map[string][]string{}
	progress := make([]atomic.Int64, 8)
	for i := range progress {
		effect := []func(string) request{w.atomic, w.guarded}[i%2]
		workers.Go(func() {
			for ; !w.t.Failed(); progress[i].Add(1) {
				r, late := effect(fmt.Sprint(i, "-", progress[i].Load())), acknowledged.Load()
				if got := a.decide(r); got.told() == "REVOKED" {
					return
				} else if got.told() != "committed" || late {
					w.t.Errorf("%s got %+v; begun after the acknowledgement: %t", r.Key, got, late)
				}
				mu.Lock()
				confirmed[r.Service] = append(confirmed[r.Service], r.Key)
				mu.Unlock()
			}
		})
	}
	everyWorkerAdvances(w.t, progress)
	faults := [][2]func(string) error{{w.cluster.Pause, w.cluster.Resume}, {w.cluster.Kill, w.cluster.Restart}}
	for _, fault := range faults {
		for _, node := range w.cluster.File.Processes() {
			must.Do(w.t, fault[0](node.Name))
			everyWorkerAdvances(w.t, progress)
			must.Do(w.t, fault[1](node.Name))
			must.Do(w.t, w.cluster.WaitReady(w.t.Context()))
		}
	}
	w.revoke()
	atAcknowledgement := w.upstream.effects()
	acknowledged.Store(true)
	workers.Wait()
	w.t.Logf("%d atomic and %d guarded effects", len(confirmed[atomicService]), len(confirmed[externalService]))
	for service, keys := range confirmed {
		slices.Sort(keys)
		w.expectKeys("the ledger of "+service, w.ledger(service), keys...)
	}
	w.expectKeys("the upstream at the acknowledgement", atAcknowledgement, confirmed[externalService]...)
	w.expectKeys("the upstream at the end", w.upstream.effects(), confirmed[externalService]...)
}

func everyWorkerAdvances(t testing.TB, progress []atomic.Int64) {
	for i := range progress {
		goal := progress[i].Load() + 5
		localtest.Eventually(t, func() error {
			if progress[i].Load() < goal && !t.Failed() {
				return fmt.Errorf("worker %d is stuck", i)
			}
			return nil
		})
	}
}

func protectedAPI(t *testing.T, driver Driver) {
	var reached atomic.Int32
	api := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { reached.Add(1) }))
	defer api.Close()
	w := newWorld(
		t,
		driver,
		local.Spec{Colocate: true, Services: []local.Service{local.Protected(proxiedService, api.URL)}},
	)
	const key = `a "quoted" \ key`
	headers := w.expect(
		w.agent().decide(request{Op: "headers", Token: w.token, Service: proxiedService, Key: key}),
		"",
	).Headers
	post, err := http.NewRequestWithContext(
		t.Context(),
		http.MethodPost,
		w.cluster.File.Nodes[0].ProxyURL+"/contacts",
		nil,
	)
	must.Do(t, err)
	for name, value := range headers {
		post.Header.Set(name, value)
	}
	for range 2 {
		response, err := http.DefaultClient.Do(post)
		must.Do(t, err)
		response.Body.Close()
		if response.StatusCode != http.StatusOK || reached.Load() != 1 {
			t.Fatalf("the proxy answered %s, and the API was reached %d times", response.Status, reached.Load())
		}
	}
	w.revoke()
	w.expectKeys("the ledger", w.ledger(proxiedService), key)
}

// Cost measures small and large calls through an edge, made one after another, and the driver's CPU for each.
func Cost(b *testing.B, driver Driver) {
	w := newWorld(b, driver, local.Spec{TLS: true, Colocate: true, Edges: 1})
	a, runs := w.agent(), 0
	for _, effect := range []func(string) request{w.atomic, w.guarded} {
		for _, size := range []int{64, 48 << 10, 1 << 20} {
			b.Run(fmt.Sprint(effect("").Op, "/bytes=", size), func(b *testing.B) {
				runs++
				r := effect(fmt.Sprint(runs))
				r.Times, r.Bytes = b.N, size
				got := a.begin(r)()
				if got.told() != "committed" {
					b.Fatalf("got %+v", got)
				}
				b.ReportMetric(got.CPU/float64(b.N), "client-cpu-µs/op")
			})
		}
	}
}
