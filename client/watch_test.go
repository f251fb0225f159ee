package client

import (
	"context"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/framing"
)

// A sweep holds the mutex that answers need, and every new call wakes it. A slow machine only lengthens the rest.
func TestALongSweepRestsAlthoughANewCallHasWokenIt(t *testing.T) {
	const work = 20 * time.Millisecond
	c := newClient(Config{})
	defer c.Close()
	var sweep ticker
	var ended instant
	rested := make(chan time.Duration, 1)
	sweep.init(c, time.Millisecond, func(now instant) (more bool) {
		if ended != 0 {
			rested <- now - ended
			return false
		}
		sweep.wake()
		time.Sleep(work)
		ended = c.now()
		return true
	})
	sweep.wake()
	if rest := <-rested; rest < restFactor*work {
		t.Errorf("a sweep of %v rested for %v", work, rest)
	}
}

// n1 passes each revoke on, so none stalls, and no answer names the new leader.
func TestAClientThatOnlyRevokesFollowsAHandover(t *testing.T) {
	f, c := newFakeCluster(t, nil)
	revoke := func() string {
		answer, err := c.Revoke(t.Context(), &apiv1.RevokeRequest{Roots: []*apiv1.RootEpoch{{Root: "run", Epoch: 1}}})
		if err != nil {
			t.Fatal(err)
		}
		return answer.Revocations[0].RevokedBy
	}
	if by := revoke(); by != "n1" {
		t.Fatalf("%s took the first revoke", by)
	}
	for _, n := range f.nodes {
		n.leader.Store(3)
	}
	for end := time.Now().Add(10 * refreshInterval); revoke() != "n3"; time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("the client stays with the former leader")
		}
	}
}

func TestOnlyAServerThatGivesAReasonToLeaveIsAvoided(t *testing.T) {
	for body, wantAvoided := range map[string]bool{"": false, "a reason": true} {
		arrived := make(chan struct{}, 1)
		f, c := newFakeCluster(t, func(n *fakeNode) {
			n.onRevoke = func(ctx context.Context, _ *apiv1.RevokeRequest) error {
				arrived <- struct{}{}
				<-ctx.Done()
				return ctx.Err()
			}
		})
		go func() {
			_, _ = c.Revoke(t.Context(), &apiv1.RevokeRequest{Roots: []*apiv1.RootEpoch{{Root: "run", Epoch: 1}}})
		}()
		<-arrived
		p := c.routes.Load().byName[f.nodes[0].name()].main
		old := p.link.Load()
		if _, err := old.receive(framing.Frame{Kind: framing.GoingAway, Body: []byte(body)}, nil); err != nil {
			t.Fatal(err)
		}
		p.mu.Lock()
		if avoided := p.dialAt != 0; avoided != wantAvoided || p.link.Load() == old {
			t.Errorf("after %q the port is avoided: %t, and keeps its link: %t", body, avoided, p.link.Load() == old)
		}
		p.mu.Unlock()
	}
}
