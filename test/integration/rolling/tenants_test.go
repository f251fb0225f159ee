//go:build integration

package rolling

import (
	"testing"

	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/fleet"
	"github.com/rootfence/rootfence/test/must"
)

func TestAnUpgradedClusterTakesSharedServices(t *testing.T) { fromEachRelease(t, takesSharedServices) }

func takesSharedServices(t *testing.T, release string, released topology.Version) {
	f := fleet.Start(t, local.Spec{
		Release: localtest.Release(t, release), Shards: 1, Services: fleet.StandIns("payments"),
	})
	old := f.Root("old", 1, "payments")[0]
	upgradeAll(f, released, func(string) {})
	program := localtest.Binary(t)
	for _, name := range []string{"refunds", "credits"} {
		run(t, "", program, "service", "add", name, "--shared", "--handler", "payments", "--cluster", f.Cluster.Path)
		f.Commit(name, fleet.Effect(f.Root(name, 1, name, "payments")[0], "key"))
		run(t, "", program, "revoke", name, "--yes", "--reason", "done", "--cluster", f.Cluster.Path)
	}
	f.Commit("payments", fleet.Effect(old, "key"))
	m := must.Get(topology.New(localtest.Connect(t, f.Cluster.File).Map()))
	// A service from before version 6 keeps logs of its own, so the added services share new logs.
	firstShares, tenants := false, 2
	if released >= topology.SixthVersion {
		firstShares, tenants = true, 3
	}
	if m.Partitions("payments")[0].SharesLog() != firstShares || len(m.Partitions("credits")[0].Tenants()) != tenants {
		t.Errorf("the added services should be in logs of %d services", tenants)
	}
}
