package httpguard_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rootfence/rootfence/guard/httpguard"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/guardtest"
	"github.com/rootfence/rootfence/test/must"
)

func TestWithNoResolverARevokeWaitsForTheAnswer(t *testing.T) {
	t.Parallel()
	upstream, holds := newShop(), newHolds(t)
	upstream.before = holds.hold
	r := newRig(t, upstream, false)
	node, proxy, other := r.nodes[0], r.proxies[0], r.proxies[1]
	checkMadeOnce := func(t *testing.T, root *guardtest.Root) {
		root.Revoke()
		root.CheckCertified(1)
		a := order(root, "held").send(t, other, "")
		if a.body != "made "+root.Name+"/held" || upstream.madeFor(root) != 1 {
			t.Errorf("the replay is %v, and the upstream made %d orders", a, upstream.madeFor(root))
		}
	}
	t.Run("the caller hangs up", func(t *testing.T) {
		root := r.root(t)
		ctx, hangUp := context.WithCancel(t.Context())
		release, answer := holds.begin(ctx, root, proxy)
		hangUp()
		<-answer
		order(root, "held").send(t, other, reason.InProgress)
		root.RevokeAndBeHeldUp()
		release()
		checkMadeOnce(t, root)
	})
	t.Run("the upstream is too slow", func(t *testing.T) {
		impatient := r.embed(t, httpguard.Config{Timeout: 3 * time.Second})
		root := r.root(t)
		release, answer := holds.begin(t.Context(), root, impatient)
		defer release()
		if a := <-answer; a.reason() != reason.OutcomeUnknown {
			t.Errorf("a timeout got %v", a)
		}
		root.Force()
	})
	t.Run("the proxy is paused", func(t *testing.T) {
		root := r.root(t)
		release, _ := holds.begin(t.Context(), root, proxy)
		must.Do(t, r.Pause(node))
		root.RevokeAndBeHeldUp()
		release()
		root.RevokeAndBeHeldUp()
		must.Do(t, r.Resume(node))
		checkMadeOnce(t, root)
	})
	t.Run("the proxy is told to stop", func(t *testing.T) {
		root := r.root(t)
		release, answer := holds.begin(t.Context(), root, proxy)
		// The upstream takes longer than a node gives its other calls.
		time.AfterFunc(5*time.Second, release)
		must.Do(t, r.Terminate(node))
		if a := <-answer; a.status != http.StatusCreated {
			t.Errorf("the caller got %v", a)
		}
		checkMadeOnce(t, root)
		must.Do(t, errors.Join(r.Restart(node), r.WaitReady(t.Context())))
	})
	t.Run("the proxy is killed", func(t *testing.T) {
		root := r.root(t)
		release, _ := holds.begin(t.Context(), root, proxy)
		must.Do(t, r.Kill(node))
		release()
		order(root, "held").send(t, other, reason.InProgress)
		root.Force()
	})
}

func TestAResolverEndsTheWait(t *testing.T) {
	t.Parallel()
	for _, landed := range []bool{false, true} {
		t.Run(fmt.Sprint("landed=", landed), func(t *testing.T) {
			upstream, holds, want := newShop(), newHolds(t), 0
			if landed {
				want = 1
				upstream.after = func(_ http.ResponseWriter, order string) bool { holds.hold(order); return false }
			} else {
				upstream.before = holds.hold
			}
			r := newRig(t, upstream, true)
			for _, fault := range [][2]func(string) error{{r.Pause, r.Resume}, {r.Kill, r.Restart}} {
				root := r.root(t)
				release, answer := holds.begin(t.Context(), root, r.proxies[0])
				must.Do(t, fault[0](r.nodes[0]))
				root.Revoke()
				release()
				must.Do(t, errors.Join(fault[1](r.nodes[0]), r.WaitReady(t.Context())))
				<-answer
				if !landed {
					order(root, "held").send(t, r.proxies[0], reason.Revoked)
				} else if a := order(root, "held").send(t, r.proxies[0], ""); a.status != http.StatusCreated ||
					a.body != "made "+root.Name+"/held" {
					t.Errorf("the replay of a found effect is %v", a)
				}
				root.CheckCertified(want)
				if upstream.madeFor(root) != want {
					t.Errorf("the upstream made %d orders, want %d", upstream.madeFor(root), want)
				}
			}
		})
	}
}

func TestAVoidedAttemptStillGetsTheAPIsAnswer(t *testing.T) {
	t.Parallel()
	upstream, holds := newShop(), newHolds(t)
	upstream.before = holds.hold
	r := newRig(t, upstream, true)
	root := r.root(t)
	release, answer := holds.begin(t.Context(), root, r.proxies[0])
	root.Revoke()
	release()
	if a := <-answer; a.status != http.StatusServiceUnavailable || a.reason() != "" || a.outcome() != "failed" {
		t.Errorf("got %v", a)
	}
	root.CheckCertified(0)
}

// traffic is agents that each repeat an order, on one proxy after another, until it has a final answer.
type traffic struct {
	upstream *shop
	agents   sync.WaitGroup
	// answers maps an order to its final reason, or "".
	answers sync.Map
}

func (f *traffic) run(t *testing.T, r *rig, root *guardtest.Root, agent int) {
	for n, try := 0, agent; t.Context().Err() == nil; try++ {
		q := order(root, fmt.Sprintf("%d-%d", agent, n))
		switch a := q.sendOnce(t.Context(), r.proxies[try%len(r.proxies)]); {
		case a.status == http.StatusCreated && a.body == "made "+q.body || a.reason() == reason.Revoked:
			f.answers.Store(q.body, a.reason())
			if a.reason() != "" {
				return
			}
			n++
		case a.status == http.StatusServiceUnavailable && (a.outcome() == "open" || a.outcome() == "failed") &&
			f.upstream.isVoid(a.header.Get("Rootfence-Attempt")):
			// The shop's own answer to an attempt that its resolver has voided.
		case a.status != 0 && !a.reason().Temporary() && !a.reason().Uncertain():
			t.Errorf("%s got %v", q.body, a)
			return
		default:
			time.Sleep(10 * time.Millisecond)
		}
	}
}

func TestRevokesRaceTrafficWhileProxiesFail(t *testing.T) {
	t.Parallel()
	const agentsPerRoot, ordersPerRoot = 16, 100
	upstream := newShop()
	var orders atomic.Int64
	upstream.before = func(string) { time.Sleep(time.Duration(orders.Add(1)%20) * time.Millisecond) }
	upstream.after = func(w http.ResponseWriter, order string) bool {
		if strings.HasSuffix(order, "7-3") {
			conn, _, _ := http.NewResponseController(w).Hijack()
			return conn.Close() == nil
		}
		return false
	}
	r := newRig(t, upstream, true)
	f := traffic{upstream: upstream}
	t.Cleanup(f.agents.Wait)
	madeAtAck := map[*guardtest.Root]int{}
	for _, node := range r.nodes {
		for _, fault := range [][2]func(string) error{{r.Pause, r.Resume}, {r.Kill, r.Restart}} {
			root := r.root(t)
			for agent := range agentsPerRoot {
				f.agents.Go(func() { f.run(t, r, root, agent) })
			}
			localtest.Eventually(t, func() error {
				if made := upstream.madeFor(root); made < ordersPerRoot {
					return fmt.Errorf("only %d orders were made", made)
				}
				return nil
			})
			must.Do(t, fault[0](node))
			root.Revoke()
			madeAtAck[root] = upstream.madeFor(root)
			must.Do(t, errors.Join(fault[1](node), r.WaitReady(t.Context())))
		}
	}
	f.agents.Wait()
	r.upstream.Close()
	for root, made := range madeAtAck {
		root.CheckCertified(made)
		if upstream.madeFor(root) != made {
			t.Errorf("%s made %d orders after its revoke was acknowledged", root.Name, upstream.madeFor(root)-made)
		}
	}
	for order, why := range f.answers.Range {
		if want := map[any]int{reason.Reason(""): 1, reason.Revoked: 0}[why]; upstream.made(order.(string)) != want {
			t.Errorf("%s was answered with %q, and made %d times", order, why, upstream.made(order.(string)))
		}
	}
}
