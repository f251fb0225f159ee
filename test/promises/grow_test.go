package promises

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/test/fleet"
	"github.com/rootfence/rootfence/test/guides"
)

func TestTheGuideToGrowing(t *testing.T) { guides.Run(t, "docs/growing.md") }

func grow(f *fleet.Fleet, partitions uint32) {
	localtest.Grow(f, f.Client, partitions, fleet.Services...)
}

// The roots of the traffic are in layout 0 and in added partitions, and the successor adopts carriers of them all.
// The services grow again under it, and then each of their nodes loses its disk in turn.
func TestPromisesHoldWhileServicesGrow(t *testing.T) { inBothLayouts(t, 2, 1, growAndWipe) }

func growAndWipe(t *testing.T, f *fleet.Fleet) {
	grow(f, 3)
	traffic := f.Traffic(12, 5*time.Millisecond)
	grow(f, 4)
	for round := range 3 {
		victims := distinct(f.Nodes("tickets")[round], f.Nodes("mail")[round])
		f.Each(f.Cluster.Kill, victims...)
		traffic.Revoke(3)
		for _, n := range f.Cluster.File.Nodes {
			if slices.Contains(victims, n.Name) {
				f.Must(os.RemoveAll(n.DataDir))
			}
		}
		f.Each(f.Cluster.Restart, victims...)
		f.Must(f.Cluster.WaitReady(f.Ctx))
		traffic.Progress()
	}
	traffic.Finish()
	if fences := f.Certificate("successor").Cut.Fences; len(fences) != 3*len(fleet.Services) {
		t.Errorf("the successor's carriers are not in every partition: %v", fences)
	}
}

func TestARootKeepsItsStateWhenItsServiceGrows(t *testing.T) {
	f := fleet.Start(t, local.Spec{Colocate: true, Partitions: 1, Services: fleet.StandIns(fleet.Services...)})
	var roots []string
	for _, partitions := range []uint32{2, 5} {
		for range 8 {
			root := fmt.Sprint("run-", len(roots))
			f.Commit("tickets", fleet.Effect(f.Root(root, 1, "tickets")[0], "k"))
			roots = append(roots, root)
		}
		grow(f, partitions)
	}
	// Older clients refuse a map whose slots overlap.
	answer, err := f.Client.Cluster(client.Options{}).GetMap(f.Ctx, &apiv1.GetMapRequest{})
	f.Must(err)
	if slices.ContainsFunc(answer.Map.Groups, (*apiv1.Group).GetAdded) || len(answer.AddedPartitions) != 8 {
		t.Errorf("the map is %v", answer)
	}
	f.Acknowledge(roots...)
	for _, root := range roots {
		grant, err := f.Client.Reauthorize(f.Ctx, &apiv1.ReauthorizeRequest{Root: root, AfterEpoch: 1})
		f.Must(err)
		children := []*apiv1.CarrierSpec{{Name: "c", Kind: "task", Services: []string{"tickets"}}}
		spawned, err := f.Client.Spawn(f.Ctx, &apiv1.SpawnRequest{Token: grant.Token, Carriers: children})
		f.Must(err)
		if got := f.Commit("tickets", fleet.Effect(spawned.Carriers[0], "k")).Receipt; string(got.Result) != "2" {
			t.Errorf("the second ticket of %s is %v", root, got)
		}
	}
}

// A person names a permit, and then a carrier, and neither is in layout 0.
func TestAPersonSettlesAndAmendsAtAnAddedPartition(t *testing.T) {
	f := fleet.Start(t, local.Spec{Colocate: true, Partitions: 1, Services: fleet.StandIns("crm")})
	localtest.Grow(t, f.Client, 4, "crm")
	carrier := f.Root("run-1", 1, "crm")[0]
	admitted, err := f.Client.Sink("crm", client.Options{}).Admit(f.Ctx, &apiv1.AdmitRequest{
		Token: carrier.Token, Key: "k", Holder: "holder", PayloadDigest: make([]byte, 32),
	})
	f.Must(err)
	f.Pending(fleet.Revocation("run-1"))
	listed, err := f.Client.ListPermits(f.Ctx, &apiv1.ListPermitsRequest{Service: "crm"})
	if err != nil || len(listed.Permits) != 1 || listed.Permits[0].Permit != admitted.Permit {
		t.Fatalf("the open permits are %v, %v", listed, err)
	}
	_, err = f.Client.SettlePermit(f.Ctx, &apiv1.SettlePermitRequest{
		Permit: admitted.Permit, Outcome: "unknown", UpstreamFinished: true, Note: "the call timed out",
	})
	f.Must(err)
	f.Acknowledge("run-1")
	f.Certified("run-1", carrier, certificate.Indeterminate, 0)

	_, err = f.Client.AmendOutcome(f.Ctx, &apiv1.AmendOutcomeRequest{
		Service: "crm", Carrier: carrier.Id, Key: "k", Outcome: "committed", Note: "the CRM has it",
	})
	f.Must(err)
	if c := f.Certified("run-1", carrier, certificate.AcceptedBeforeCut, 1); len(c.Layouts) == 0 {
		t.Errorf("the root is in layout 0, so choose another id: %v", c.Cut.Fences)
	}
}
