//go:build integration

package rolling

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/fleet"
)

// The older program is the caller too, and knows nothing of edges.
func TestAnEdgeServesTheFifthReleasesNodesAndCallers(t *testing.T) {
	release := buildRelease(t, fifthRelease)
	f := fleet.Start(t, local.Spec{Release: release, Shards: 1, Edges: 1, Services: fleet.StandIns("payments")})
	run := func(args ...string) string {
		command := exec.CommandContext(f.Ctx, release, args...)
		command.Stderr, command.Env = t.Output(), append(os.Environ(),
			"ROOTFENCE_CLUSTER="+f.Cluster.EdgeURLs("")[0], "ROOTFENCE_KEY="+f.Cluster.File.OperatorKey)
		output, err := command.Output()
		f.Must(err)
		return strings.TrimSpace(string(output))
	}
	root := run("root", "create", "run", "--service", "payments")
	worker := run("spawn", "worker", "--service", "payments", "--token", root)
	receipt := run("commit", "payments", "first", "--payload", `{"to":"alice","cents":1}`, "--token", worker)
	if !strings.Contains(receipt, "payments.") {
		t.Errorf("the commit printed %q", receipt)
	}
}

func TestNoEffectFailsThroughEdgesWhileTheNodesAreUpgraded(t *testing.T) {
	fromEachRelease(t, noEffectFailsThroughEdges)
}

func noEffectFailsThroughEdges(t *testing.T, release string, _ topology.Version) {
	f := fleet.Start(t, local.Spec{
		Release: buildRelease(t, release), Shards: 1, Edges: 2, Colocate: true,
		Services: fleet.StandIns(fleet.Services...),
	})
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
