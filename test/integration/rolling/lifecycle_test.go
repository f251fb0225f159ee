//go:build integration

package rolling

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/internal/server/generations"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/archivestory"
	"github.com/rootfence/rootfence/test/fleet"
)

func clusterVersion(f *fleet.Fleet) topology.Version {
	health, err := f.Client.Cluster(client.Options{}).GetHealth(f.Ctx, &apiv1.GetHealthRequest{})
	f.Must(err)
	return topology.Version(health.ClusterVersion)
}

func awaitNewVersion(f *fleet.Fleet) {
	f.Until("the version has risen", func() bool { return clusterVersion(f) == topology.HighestVersion })
	f.Must(f.Cluster.WaitReady(f.Ctx))
}

// The store is down throughout a rolling upgrade, which must not wait for it. A cluster that has stopped whole does.
func TestSuspensionsHoldThroughTheUpgrade(t *testing.T) { fromEachRelease(t, suspensionsHold) }

func suspensionsHold(t *testing.T, release string, released topology.Version) {
	archive := t.TempDir()
	f := fleet.Start(t, local.Spec{
		Release: localtest.Release(t, release), Shards: 1, Services: fleet.StandIns("payments"), Archive: archive,
	})
	var carriers []*apiv1.SpawnedCarrier
	suspendOneMore := func(root string) {
		carriers = append(carriers, f.Root(root, 1, "payments")[0])
		f.Commit("payments", fleet.Effect(carriers[len(carriers)-1], "before"))
		_, err := f.Client.Suspend(f.Ctx, &apiv1.SuspendRequest{Roots: []*apiv1.RootEpoch{fleet.First(root)}})
		f.Must(err)
		for _, carrier := range carriers {
			_, err := f.Client.Commit(f.Ctx, "payments", fleet.Effect(carrier, "after"))
			f.Want(err, reason.Suspended)
		}
	}
	suspendOneMore("old")
	if released >= topology.LowestVersion {
		f.Must(os.Rename(archive, archive+".away"))
	}
	upgradeAll(f, released, suspendOneMore)
	suspendOneMore("new")
}

// The authority's nodes are new, and a sink's old ones hold the version back.
func TestAClusterThatIsHeldBackArchivesItsMap(t *testing.T) {
	archive := t.TempDir()
	f := fleet.Start(t, local.Spec{
		Release: localtest.Release(t, seventhRelease), Shards: 1, Services: fleet.StandIns("mail"), Archive: archive,
	})
	upgrade := func(role string) {
		for _, node := range f.Nodes(role) {
			f.Must(f.Cluster.Upgrade(node))
			f.Must(f.Cluster.WaitReady(f.Ctx))
		}
	}
	declare := func(d *apiv1.Declarations) error {
		request := &apiv1.DeclareRequest{Service: "mail", Declarations: d}
		_, err := f.Client.Cluster(client.Options{}).Declare(f.Ctx, request)
		return err
	}
	upgrade("authority")
	f.Must(declare(&apiv1.Declarations{ReadsHaveNoEffects: true}))
	f.Until("a restore would have the new map", func() bool {
		source, err := generations.FindSource(f.Ctx, generations.Restore{Location: archive})
		return err == nil && source.Map.Services[0].Declarations.GetReadsHaveNoEffects()
	})

	upgrade("mail")
	awaitNewVersion(f)
}

// Version 3 never uploaded the rows that a live root had before its cluster got an archive.
func TestTheFirstRestorePointAfterTheUpgradeHasEveryRow(t *testing.T) {
	spec := local.Spec{
		Dir: t.TempDir(), Release: localtest.Release(t, thirdRelease), Shards: 1, Services: fleet.StandIns("payments"),
	}
	f := fleet.Start(t, spec)
	carrier, rows := f.Root("live", 1, "payments")[0], 0
	pay := func() {
		rows++
		f.Commit("payments", archivestory.Deposit(carrier, fmt.Sprint(rows)))
	}
	pay()
	f.Must(f.Cluster.Stop())
	spec.Archive = t.TempDir()
	f = fleet.Start(t, spec)
	pay()
	adoptAll(f, "--own-data")
	awaitNewVersion(f)
	pay()
	paidMs := time.Now().UnixMilli()
	f.Until("a restore point has the last payment", func() bool {
		source, err := generations.FindSource(f.Ctx, generations.Restore{Location: spec.Archive})
		return err == nil && source.Number > 0 && source.KnownUntilMs() > paidMs
	})
	f.Must(f.Cluster.Stop())

	f = fleet.Start(t, local.Spec{RestoreFrom: spec.Archive, RestoreTrust: f.Cluster.File.TrustFile})
	for _, err := range f.Client.Acceptances(f.Ctx, fleet.First("live")) {
		f.Must(err)
		rows--
	}
	if rows != 0 {
		t.Errorf("the restored ledger lacks %d rows", rows)
	}
}
