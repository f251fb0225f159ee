//go:build integration

package rolling

import (
	"strings"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/fleet"
)

// The authority's nodes are new, and a sink's old ones hold the version back.
func TestSuspendingWaitsForTheVersion(t *testing.T) {
	f := fleet.Start(t, local.Spec{Release: buildLastRelease(t), Shards: 1, Services: fleet.StandIns("payments")})
	carrier := f.Root("old", 1, "payments")[0]
	upgrade := func(nodes []string) {
		for _, node := range nodes {
			f.Must(f.Cluster.Upgrade(node))
			f.Must(f.Cluster.WaitReady(f.Ctx))
		}
	}
	upgrade(f.Nodes("authority"))
	old := []*apiv1.RootEpoch{fleet.First("old")}
	var errs [4]error
	_, errs[0] = f.Client.Suspend(f.Ctx, &apiv1.SuspendRequest{Roots: old})
	_, errs[1] = f.Client.CreateRoot(f.Ctx,
		&apiv1.CreateRootRequest{Root: "new", Services: []string{"payments"}, TtlMs: 1})
	_, errs[2] = f.Client.Revoke(f.Ctx, &apiv1.RevokeRequest{Labels: map[string]string{"user": "ada"}, Block: true})
	_, errs[3] = f.Client.Finish(f.Ctx, &apiv1.FinishRequest{Token: carrier.Token})
	for i, err := range errs {
		if err == nil || !strings.Contains(err.Error(), "needs cluster version 3") {
			t.Errorf("call %d got %v", i, err)
		}
	}

	upgrade(f.Nodes("payments"))
	f.Until("a root of the last release is suspended", func() bool {
		_, err := f.Client.Suspend(f.Ctx, &apiv1.SuspendRequest{Roots: old})
		return err == nil
	})
	_, err := f.Client.Commit(f.Ctx, "payments", &apiv1.CommitRequest{Token: carrier.Token, Key: "k"})
	f.Want(err, reason.Suspended)
}
