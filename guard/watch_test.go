package guard_test

import (
	"context"
	"errors"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/guardtest"
	"github.com/rootfence/rootfence/test/must"
	"github.com/rootfence/rootfence/token"
)

// An act that waits for its fence lets the revoke through. A carrier that was rebound keeps its watch.
func TestAFenceEvictsOnlyCarriersWithNoLiveRoot(t *testing.T) {
	cluster := localtest.Start(t, local.Spec{Services: []local.Service{{Name: "mail", External: true}}, Shards: 1})
	operator := localtest.Connect(t, cluster.File)
	g := operator.Guard("mail")
	defer closeGuard(t, g)
	old, next := guardtest.NewRoot(t, cluster, "old", "mail"), guardtest.NewRoot(t, cluster, "next", "mail")
	rebound := old.Child("rebound", "mail")
	localtest.Eventually(t, func() error { return g.CheckToken(t.Context(), old.Token) })
	if err := g.CheckToken(t.Context(), effect.Token); reason.Of(err) != reason.Unauthenticated {
		t.Errorf("a forged token got %v", err)
	}

	acting, acted := make(chan struct{}), make(chan error, 1)
	go func() {
		act := func(_ context.Context, attempt guard.Attempt, _ []byte) (guard.Result, error) {
			close(acting)
			<-attempt.Fenced().Done()
			return guard.Result{}, nil
		}
		err := error(reason.Unavailable)
		for reason.Of(err).Temporary() {
			_, err = g.Do(t.Context(), guard.Effect{Token: rebound, Key: "k"}, guard.Func(act))
		}
		acted <- err
	}()
	<-acting
	must.Get(operator.Rebind(t.Context(), &apiv1.RebindRequest{
		Carriers: []string{must.Get(token.Parse(rebound)).Carrier.String()}, ToRoot: next.Name, ToEpoch: 1,
	}))
	evicted, stop := g.Watch(t.Context(), old.Token)
	defer stop()
	survives, stop := g.Watch(t.Context(), rebound)
	defer stop()

	old.Revoke()
	must.Do(t, <-acted)
	<-evicted.Done()
	if cause := context.Cause(evicted); !errors.Is(cause, reason.Revoked) || !guard.IsFenced(cause) {
		t.Errorf("the watch ended with %v", cause)
	}
	must.Do(t, errors.Join(g.CheckToken(t.Context(), rebound), survives.Err()))
	next.Revoke()
	<-survives.Done()
}

func TestAStopEvictsOnlyItsCarriers(t *testing.T) {
	cluster := localtest.Start(t, local.Spec{Services: []local.Service{{Name: "mail", External: true}}, Shards: 1})
	operator := localtest.Connect(t, cluster.File)
	g := operator.Guard("mail")
	defer closeGuard(t, g)
	root := guardtest.NewRoot(t, cluster, "run", "mail")
	looper, sibling := root.Child("looper", "mail"), root.Child("sibling", "mail")
	localtest.Eventually(t, func() error { return g.CheckToken(t.Context(), looper) })
	survives, stop := g.Watch(t.Context(), sibling)
	defer stop()
	evicted, stop := g.Watch(t.Context(), looper)
	defer stop()

	request := &apiv1.RevokeCarrierRequest{Carrier: must.Get(token.Parse(looper)).Carrier.String(), Reason: "it loops"}
	localtest.Eventually(t, func() error {
		_, err := operator.RevokeCarrier(t.Context(), request)
		return err
	})
	<-evicted.Done()
	if cause := context.Cause(evicted); !errors.Is(cause, reason.Revoked) || !guard.IsFenced(cause) {
		t.Errorf("the watch ended with %v", cause)
	}
	must.Do(t, errors.Join(g.CheckToken(t.Context(), sibling), survives.Err()))
	root.Revoke()
	<-survives.Done()
}
