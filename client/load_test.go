package client

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

// commitAll makes that many calls at once, and counts those that end for that reason.
func commitAll(t *testing.T, c *Client, calls int, request *apiv1.CommitRequest, want reason.Reason) *atomic.Int64 {
	var count atomic.Int64
	for range calls {
		c.CommitFunc(t.Context(), "pay", request, Options{Node: "n1"}, func(_ *apiv1.CommitResponse, err error) {
			if reason.Of(err) == want {
				count.Add(1)
			}
		})
	}
	return &count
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
	refused := commitAll(t, c, calls, commit("k"), reason.Overloaded)
	eventually(t, "most calls have given up", func() bool { return refused.Load() >= calls*9/10 })
	retries := int(attempts.Load()) - calls
	allowed := retryPace.burst + int(time.Since(began)/retryPace.period)
	if retries > allowed {
		t.Errorf("there were %d retries, and %d are allowed", retries, allowed)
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
	_, c := newFramesNode(t)
	request := commit("k")
	request.Payload = make([]byte, 2<<10)
	unsent := commitAll(t, c, calls, request, reason.Unavailable)
	c.Close()
	if unsent.Load() == 0 {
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

func TestARevokeHasRoomInAGroupThatSpawnsHaveFilled(t *testing.T) {
	t.Parallel()
	_, c := newFakeCluster(t, nil)
	c.routes.Load().shard(0).heldCalls.Add(maxCalls)
	_, err := apiv1.NewAuthorityClient(c.Relay("", "key", "")).Revoke(patient(t), &apiv1.RevokeRequest{})
	must.Do(t, err)
}

func TestCallsThatEndWorkPassTheUnsentOnes(t *testing.T) {
	c := newClient(Config{})
	defer c.Close()
	l := &link{port: &port{client: c}, calls: map[uint32]*call{}}
	for _, next := range []*call{{op: framing.Commit}, {op: framing.Settle}, {op: framing.Spawn}, {unary: &unary{}}} {
		l.add(next)
	}
	if !slices.Equal(l.queue, []uint32{2, 4, 1, 3}) {
		t.Errorf("the calls would leave in the order %v", l.queue)
	}
}
