package client

import (
	"errors"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/reason"
)

// offer makes 30 calls of a root in each millisecond, to a group that serves capacity of them.
func offer(o *overload, root ident.Root, from, until instant, capacity int) (sent, served int) {
	for now := from; now < until; now += time.Millisecond {
		sending := 0
		for range 30 {
			if o.check(root, now) == nil {
				sending++
			}
		}
		for i := range sending {
			o.note(root, i >= capacity, now)
		}
		sent, served = sent+sending, served+min(sending, capacity)
		o.forget(now)
	}
	return sent, served
}

func TestARefusedRootSendsLittleMoreThanIsServed(t *testing.T) {
	o, runaway := &overload{}, ident.NewRoot("runaway", 1)
	offer(o, runaway, 0, 2*time.Second, 10)
	if sent, served := offer(o, runaway, 2*time.Second, 3*time.Second, 10); served < 9900 || sent > 11_200 {
		t.Errorf("of 30,000 calls %d were sent, and %d served where 10,000 could be", sent, served)
	}
	if sent, _ := offer(o, ident.NewRoot("calm", 1), 3*time.Second, 3100*time.Millisecond, 30); sent != 3000 {
		t.Errorf("another root sent %d of 3,000 calls", sent)
	}
	offer(o, runaway, 3100*time.Millisecond, 4*time.Second, 30)
	if sent, _ := offer(o, runaway, 4*time.Second, 5*time.Second, 30); sent != 30_000 || o.refusedRoots.Load() > 0 {
		t.Errorf("a second after the overload %d of 30,000 calls were sent, with %d roots kept",
			sent, o.refusedRoots.Load())
	}
}

func TestAStallThrottlesNobody(t *testing.T) {
	o, root := &overload{}, ident.NewRoot("run", 1)
	// The second comes after a pause in which nothing was swept.
	for _, from := range []instant{0, time.Minute} {
		if sent, _ := offer(o, root, from, from+900*time.Millisecond, 0); sent != 27_000 {
			t.Errorf("%d of 27,000 calls were sent", sent)
		}
	}
}

func TestOnlyCallsWithOptionsAreThrottled(t *testing.T) {
	_, c := newFakeCluster(t, func(n *fakeNode) {
		n.onCommit = func(_ string, r *apiv1.CommitRequest) error {
			if r.Key == "excess" {
				return reason.Overloaded.Errorf("too many")
			}
			return nil
		}
	})
	once := func(service, key string) error {
		return (<-start(patient(t), c, service, commit(key), Options{Once: true})).err
	}
	//nolint:errorlint
	eventually(t, "a call is refused unsent", func() bool { return once("pay", "excess") == errThrottled })
	_, err := c.Commit(patient(t), "pay", commit("waits"))
	if err := errors.Join(err, once("mail", "elsewhere")); err != nil {
		t.Error(err)
	}
}

func TestAQueueIsBehindOnlyWhileItsNodeAnswers(t *testing.T) {
	const now = time.Minute
	for _, c := range []struct {
		waited, silent time.Duration
		behind         bool
	}{{maxUnsent / 2, 0, false}, {2 * maxUnsent, 0, true}, {2 * maxUnsent, 2 * maxUnsent, false}} {
		oldest := &call{attempt: attempt{routedAt: now - c.waited}}
		b := &batcher{queue: []queued{{call: oldest}}, answeredAt: now - c.silent}
		if b.isBehind(now) != c.behind {
			t.Errorf("%+v is judged wrongly", c)
		}
	}
}
