package promises

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

// Agents pay without a break. In each round their root is suspended, and a node is killed and started again.
func TestSuspensionsAndRenewalsHoldWhileNodesAreKilled(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Spec{Colocate: true, Services: []local.Service{local.StandIn("payments")}})
	c, ctx := localtest.Connect(t, cluster.File), t.Context()
	grant, err := c.CreateRoot(ctx,
		&apiv1.CreateRootRequest{Root: "run", Services: []string{"payments"}, TtlMs: 600_000})
	must.Do(t, err)
	spawned, err := c.Spawn(ctx, &apiv1.SpawnRequest{
		Token:    grant.Token,
		Carriers: []*apiv1.CarrierSpec{{Name: "payer", Kind: "task", Services: []string{"payments"}}},
	})
	must.Do(t, err)
	run := []*apiv1.RootEpoch{{Root: "run", Epoch: 1}}
	pay := func(ctx context.Context) error {
		_, err := c.Commit(ctx, "payments", &apiv1.CommitRequest{
			Token: spawned.Carriers[0].Token, Key: rand.Text(), Payload: []byte(`{"to":"a","cents":1}`),
		})
		return err
	}
	paying, stop := context.WithCancel(ctx)
	var expiring atomic.Bool // From then on, a payment that is still under way may meet the expiry.
	var agents sync.WaitGroup
	defer agents.Wait()
	defer stop()
	for range 8 {
		agents.Go(func() {
			for paying.Err() == nil {
				r := reason.Of(pay(paying))
				if r != "" && !r.Temporary() && !r.Uncertain() && (r != reason.Revoked || !expiring.Load()) {
					t.Errorf("a payment got %s", r)
					return
				}
			}
		})
	}

	for _, node := range cluster.File.Nodes {
		must.Do(t, pay(ctx))
		killed := make(chan error)
		go func() { killed <- cluster.Kill(node.Name) }()
		suspend := &apiv1.SuspendRequest{Roots: run, Reason: "test"}
		localtest.Eventually(t, func() error {
			_, err := c.Suspend(ctx, suspend)
			return err
		})
		held := countAcceptances(t, c, run[0])
		must.Do(t, <-killed)
		must.Do(t, cluster.Restart(node.Name))
		must.Do(t, cluster.WaitReady(ctx))
		_, err := c.Renew(ctx, &apiv1.RenewRequest{Root: "run", Epoch: 1})
		must.Do(t, err)
		if now := countAcceptances(t, c, run[0]); now != held {
			t.Fatalf("%d payments were accepted while the root was suspended", now-held)
		}
		_, err = c.Resume(ctx, &apiv1.ResumeRequest{Roots: run, WaitMs: new(uint32(time.Minute.Milliseconds()))})
		must.Do(t, err)
	}
	stop()
	expiring.Store(true)
	_, err = c.Renew(ctx, &apiv1.RenewRequest{Root: "run", Epoch: 1, TtlMs: 1})
	must.Do(t, err)
	localtest.Eventually(t, func() error {
		if state, err := c.GetRevocation(ctx, run[0]); !state.GetAcknowledged() || state.Reason != "expired" {
			return fmt.Errorf("the root is %v (%w)", state, err)
		}
		return nil
	})
}

func countAcceptances(t *testing.T, c *client.Client, epoch *apiv1.RootEpoch) (n int) {
	for _, err := range c.Acceptances(t.Context(), epoch) {
		must.Do(t, err)
		n++
	}
	return n
}
