package client

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/reason"
)

// commitAll makes that many calls at once, and counts those that end for that reason.
func commitAll(t *testing.T, c *Client, calls int, request *apiv1.CommitRequest, want reason.Reason) (wait func() int) {
	var open sync.WaitGroup
	var count atomic.Int64
	open.Add(calls)
	for ctx := patient(t); calls > 0; calls-- {
		c.CommitFunc(ctx, "pay", request, Options{Node: "n1"}, func(_ *apiv1.CommitResponse, err error) {
			if reason.Of(err) == want {
				count.Add(1)
			}
			open.Done()
		})
	}
	return func() int {
		open.Wait()
		return int(count.Load())
	}
}

func TestRetriesDoNotMultiplyAnOverload(t *testing.T) {
	t.Parallel()
	const calls = 1000
	var attempts atomic.Int64
	_, c := newFakeCluster(t, func(n *fakeNode) {
		n.onCommit = func(string, *apiv1.CommitRequest) error {
			attempts.Add(1)
			return reason.Overloaded.Errorf("no room")
		}
	})
	began := time.Now()
	refused := commitAll(t, c, calls, commit("k"), reason.Overloaded)()
	allowed := retryPace.burst + int(time.Since(began)/retryPace.period)
	if retries := int(attempts.Load()) - calls; refused != calls || retries == 0 || retries > allowed {
		t.Errorf("%d calls were refused, after %d retries where %d are allowed", refused, retries, allowed)
	}
}

func TestOnlyNewWorkThatWasOverloadedNeedsTheBudget(t *testing.T) {
	for c, needs := range map[*call]bool{
		{op: framing.Admit, last: reason.Overloaded}:      true,
		{op: framing.Settle, last: reason.Overloaded}:     false,
		{unary: &unary{}, last: reason.Overloaded}:        false,
		{op: framing.Commit, last: reason.Unavailable}:    false,
		{op: framing.Commit, last: reason.OutcomeUnknown}: false,
	} {
		if c.needsBudget() != needs {
			t.Errorf("op %d after %v: want %t", c.op, c.last, needs)
		}
	}
}

func TestACallbacksCallerNeverWaitsForANodeThatDoesNotRead(t *testing.T) {
	t.Parallel()
	const calls = 20_000
	f, c := newFakeCluster(t, nil)
	f.nodes[0].paused.Store(true)
	request := commit("k")
	request.Payload = make([]byte, 2<<10)
	wait := commitAll(t, c, calls, request, reason.Unavailable)
	c.Close()
	if wait() == 0 {
		t.Error("the sockets took every call, so the test shows nothing")
	}
}

func TestAnIdleClientHasNoTimer(t *testing.T) {
	t.Parallel()
	_, c := newFakeCluster(t, nil)
	makeEachKindOfCall(t, c)
	eventually(t, "the timers have stopped", func() bool {
		c.watcher.running.Lock()
		defer c.watcher.running.Unlock()
		return !c.watcher.armed.Load() && !c.retries.armed.Load()
	})
}
