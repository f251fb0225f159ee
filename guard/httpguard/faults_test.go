package httpguard_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard/httpguard"
	"github.com/rootfence/rootfence/internal/dev/local"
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

func TestANodeIsNotRemovedDuringItsProxysCalls(t *testing.T) {
	t.Parallel()
	upstream, holds := newShop(), newHolds(t)
	upstream.before = holds.hold
	r := newRigOn(t, local.Spec{SinksPerService: 4, Partitions: 1}, upstream, false)
	root, cluster := r.root(t), localtest.Connect(t, r.File).Cluster(client.Options{})
	release, answer := holds.begin(t.Context(), root, r.proxies[0])
	localtest.Eventually(t, func() error {
		moved := &apiv1.Node{Name: r.nodes[0], PeerAddress: r.upstream.Listener.Addr().String(), Url: r.proxies[0]}
		_, err := cluster.SetAddress(t.Context(), &apiv1.SetAddressRequest{Node: moved})
		if err == nil {
			t.Fatal("the node was given another address during a call")
		} else if !strings.Contains(err.Error(), "calls under way") {
			return err
		}
		return nil
	})
	localtest.Eventually(t, func() error {
		_, err := cluster.ReplaceNode(t.Context(), &apiv1.ReplaceNodeRequest{From: r.nodes[0], To: r.nodes[3]})
		return err
	})
	remove := func() error {
		_, err := cluster.RemoveNode(t.Context(), &apiv1.RemoveNodeRequest{Node: r.nodes[0]})
		return err
	}
	localtest.Eventually(t, func() error {
		err := remove()
		if err == nil {
			t.Fatal("the node was removed during a call")
		} else if !strings.Contains(err.Error(), "calls under way") {
			return err
		}
		return nil
	})
	order(root, "late").send(t, r.proxies[0], reason.StaleView)
	at := slices.IndexFunc(r.File.Nodes, func(n client.ClusterNode) bool { return n.Name == r.nodes[0] })
	ready, err := http.Get(r.File.Nodes[at].URL + "/readyz")
	must.Do(t, err)
	defer ready.Body.Close()
	if ready.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("the emptied node's readiness is %s", ready.Status)
	}
	// A request that is refused needs no permit, and does not hold up the removal, however long its body takes.
	slow, err := net.Dial("tcp", strings.TrimPrefix(r.proxies[0], "http://"))
	if err != nil {
		t.Fatal(err)
	}
	defer slow.Close()
	fmt.Fprintf(slow, "POST /orders HTTP/1.1\r\nHost: a\r\nRootfence-Token: %s\r\nIdempotency-Key: slow\r\n"+
		"Expect: 100-continue\r\nContent-Length: 2\r\n\r\n", root.Token)
	if line, _ := bufio.NewReader(slow).ReadString('\n'); !strings.Contains(line, " 503 ") {
		t.Fatalf("the emptied node began a call: %q", line)
	}
	release()
	if a := <-answer; a.outcome() != "committed" {
		t.Errorf("the call got %v", a)
	}
	localtest.Eventually(t, remove)
	root.Revoke()
	root.CheckCertified(1)
}
