package node_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/internal/dev/standin"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/server/hosting"
	"github.com/rootfence/rootfence/internal/server/node"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/must"
)

const nextVersion = topology.HighestVersion + 1

// runClaiming runs a node in this process, as a program that knows versions up to the given one.
func runClaiming(ctx context.Context, c *config.Node, highest topology.Version) error {
	c.HighestVersion, c.Runtime = highest, config.Runtime{}
	implement := func(s hosting.Service) (hosting.Implementation, error) {
		return hosting.Implementation{Atomic: standin.Atomic(s.Handler)}, nil
	}
	return node.Run(ctx, c, implement, slog.New(slog.DiscardHandler))
}

// upgrade replaces a node's process with the next release. Stop returns once that has ended.
func upgrade(t *testing.T, cluster *local.Cluster, n client.ClusterNode) (stop func()) {
	check(t, cluster.Terminate(n.Name))
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() { ended <- runClaiming(ctx, must.Get(config.Load(n.Config)), nextVersion) }()
	stop = sync.OnceFunc(func() {
		cancel()
		check(t, <-ended)
	})
	t.Cleanup(stop)
	return stop
}

// awaitVersions waits until the cluster is healthy, with that many upgraded nodes and all at one version.
func awaitVersions(t *testing.T, operator *client.Client, upgraded int, version topology.Version) {
	t.Helper()
	localtest.Eventually(t, func() error {
		health, err := operator.Cluster(client.Options{}).GetHealth(t.Context(), &apiv1.GetHealthRequest{})
		if err != nil {
			return err
		}
		found, agreed := 0, health.ClusterVersion == uint32(version)
		for _, n := range health.Nodes {
			if n.Status.GetHighestVersion() == uint32(nextVersion) {
				found++
			}
		}
		for _, g := range health.Groups {
			for _, r := range g.Replicas {
				agreed = agreed && r.Version == uint32(version)
			}
		}
		if len(health.Problems) > 0 || found != upgraded || !agreed {
			return fmt.Errorf("the cluster is at %v", health)
		}
		return nil
	})
}

func TestARollingUpgradeRaisesTheVersionAfterTheLastNode(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Spec{Shards: 1, Services: []local.Service{local.StandIn("tickets")}})
	operator := localtest.Connect(t, cluster.File)
	token := localtest.Carrier(t, operator, "run", "tickets")
	stopEffects := commitUntilStopped(t, operator, token)

	nodes := cluster.File.Nodes
	last := nodes[len(nodes)-1]
	for i, n := range nodes[:len(nodes)-1] {
		upgrade(t, cluster, n)
		awaitVersions(t, operator, i+1, topology.HighestVersion)
	}
	stopLast := upgrade(t, cluster, last)
	awaitVersions(t, operator, len(nodes), nextVersion)
	confirmed := stopEffects()

	rows := 0
	for _, err := range operator.Acceptances(t.Context(), &apiv1.RootEpoch{Root: "run", Epoch: 1}) {
		check(t, err)
		rows++
	}
	if rows != confirmed || rows == 0 {
		t.Errorf("the ledger has %d effects, and %d were confirmed", rows, confirmed)
	}

	stopLast()
	for name, dataDir := range map[string]string{"its data": last.DataDir, "an empty disk": t.TempDir()} {
		c := must.Get(config.Load(last.Config))
		c.DataDir = dataDir
		err := runClaiming(t.Context(), c, topology.HighestVersion)
		if tooOld, ok := errors.AsType[*replica.TooOldError](err); !ok || tooOld.Version != nextVersion {
			t.Errorf("the older program, on %s, ended with %v", name, err)
		}
	}
}

func commitUntilStopped(t *testing.T, c *client.Client, token string) (stop func() (confirmed int)) {
	stopping, count := make(chan struct{}), make(chan int, 1)
	go func() {
		confirmed := 0
		defer func() { count <- confirmed }()
		for {
			_, err := c.Commit(t.Context(), "tickets", &apiv1.CommitRequest{Token: token, Key: fmt.Sprint(confirmed)})
			if err != nil {
				t.Errorf("an effect failed: %v", err)
				return
			}
			confirmed++
			select {
			case <-stopping:
				return
			default:
			}
		}
	}()
	stop = sync.OnceValue(func() int {
		close(stopping)
		return <-count
	})
	t.Cleanup(func() { stop() })
	return stop
}
