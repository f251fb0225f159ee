package field

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/archivestory"
	"github.com/rootfence/rootfence/test/fleet"
	"github.com/rootfence/rootfence/test/must"
)

// The root's own shard keeps its majority, and so is never suspect.
func TestNoRootActsWhileOnlyTheControlGroupWaitsForTheArchive(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	f := fleet.Start(t, local.Spec{Archive: dir, AuthorityNodes: 6, Shards: 4, Services: fleet.StandIns("payments")})
	m := must.Get(topology.New(f.Client.Map()))
	control := m.Group(topology.Control).Members
	var restarted []string
	for _, id := range control {
		restarted = append(restarted, m.NodeName(id))
	}
	var root string
	for n := 0; root == "" && n < 1000; n++ {
		members := slices.Clone(m.Shard(ident.SlotOf(fmt.Sprint("run-", n))).Members)
		if len(slices.DeleteFunc(members, func(id topology.NodeID) bool { return slices.Contains(control, id) })) >= 2 {
			root = fmt.Sprint("run-", n)
		}
	}
	if root == "" {
		t.Fatal("every shard has most of its members on the control group's nodes")
	}
	carrier, keys := f.Root(root, 1, "payments")[0], 0
	next := func() *apiv1.CommitRequest {
		keys++
		return archivestory.Deposit(carrier, fmt.Sprint(keys))
	}
	acts := func() bool {
		_, err := f.CommitAt(f.Nodes("payments")[0], "payments", next())
		return err == nil
	}
	f.Commit("payments", next())

	f.Must(os.Rename(dir, dir+".away"))
	f.Each(f.Cluster.Kill, restarted...)
	f.Each(f.Cluster.Restart, restarted...)
	(&site{Fleet: f}).awaitProblem(restarted[0], "control waits for the archive to show")
	lastActed := time.Now()
	f.Until("the root has not acted for two leases", func() bool {
		if acts() {
			lastActed = time.Now()
		}
		return time.Since(lastActed) > 2*f.Lease()
	})

	f.Must(os.RemoveAll(dir)) // An upload that had begun may have made it again.
	f.Must(os.Rename(dir+".away", dir))
	f.Until("the root acts again", acts)
	f.Acknowledge(root)
}
