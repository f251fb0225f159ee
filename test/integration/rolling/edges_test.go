//go:build integration

package rolling

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/fleet"
)

// The last release's command line calls through a new edge, first to nodes of its own release and then to new ones.
func TestAnEdgeServesTheLastReleasesNodesAndCallers(t *testing.T) {
	release := localtest.Release(t, seventhRelease)
	f := fleet.Start(t, local.Spec{Release: release, Shards: 1, Edges: 1, Services: fleet.StandIns("payments")})
	run := func(args ...string) string {
		command := exec.CommandContext(f.Ctx, release, args...)
		command.Stderr, command.Env = t.Output(), append(os.Environ(),
			"ROOTFENCE_CLUSTER="+f.Cluster.EdgeURLs("")[0], "ROOTFENCE_KEY="+f.Cluster.File.OperatorKey)
		output, err := command.Output()
		f.Must(err)
		return strings.TrimSpace(string(output))
	}
	pay := func(name string) {
		root := run("root", "create", name, "--service", "payments")
		worker := run("spawn", "worker", "--service", "payments", "--token", root)
		receipt := run("commit", "payments", "first", "--payload", `{"to":"alice","cents":1}`, "--token", worker)
		if !strings.Contains(receipt, "payments.") {
			t.Errorf("the commit under %s printed %q", name, receipt)
		}
	}
	f.Must(f.Cluster.Upgrade(f.Cluster.File.Edges[0].Name))
	f.Must(f.Cluster.WaitReady(f.Ctx))
	pay("old-nodes")
	upgradeAll(f, topology.SeventhVersion, func(string) {})
	pay("new-nodes")
}

// One edge is of each release.
func TestNoEffectFailsThroughEdgesWhileTheNodesAreUpgraded(t *testing.T) {
	f := fleet.Start(t, local.Spec{
		Release: localtest.Release(t, seventhRelease), Shards: 1, Edges: 2, Colocate: true,
		Services: fleet.StandIns(fleet.Services...),
	})
	f.Must(f.Cluster.Upgrade(f.Cluster.File.Edges[0].Name))
	f.Must(f.Cluster.WaitReady(f.Ctx))
	traffic := f.TrafficThrough(f.EdgeClient(), len(allNodes(f))+1, time.Millisecond)
	for _, node := range allNodes(f) {
		f.Must(f.Cluster.Upgrade(node))
		traffic.Revoke(1)
		f.Must(f.Cluster.WaitReady(f.Ctx))
		traffic.Progress()
	}
	awaitNewVersion(f)
	traffic.Finish()
}
