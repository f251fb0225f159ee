// Package localtest gives a test a cluster of real processes, and cleans up after it.
package localtest

import (
	"errors"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
)

// Start starts a cluster, by default in a new directory, and stops it when the test ends.
// The test fails if a process ends without being told to. A failed test shows the nodes' logs.
func Start(t testing.TB, spec local.Spec) *local.Cluster {
	t.Helper()
	if spec.Dir == "" {
		spec.Dir = t.TempDir()
	}
	if spec.Binary == "" {
		spec.Binary = Binary(t)
	}
	// With GOFLAGS=-race the nodes are checked too, and a race in one must fail the test.
	spec.Env = append(slices.Clip(spec.Env), "GORACE="+os.Getenv("GORACE")+" halt_on_error=1")
	// A restore asks at the addresses of a cluster that has stopped, so no other test may get those.
	spec.KeepPorts = func(claim io.Closer) { t.Cleanup(func() { _ = claim.Close() }) }
	cluster, err := local.Start(t.Context(), spec)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			for _, node := range cluster.File.Processes() {
				t.Logf("the log of %s ends with:\n%s", node.Name, local.Tail(cluster.LogPath(node.Name)))
			}
			for _, edge := range cluster.File.Edges {
				t.Logf("the log of %s ends with:\n%s", edge.Name, local.Tail(cluster.LogPath(edge.Name)))
			}
		}
		if err := errors.Join(cluster.Crashes(), cluster.Stop()); err != nil {
			t.Error(err)
		}
	})
	return cluster
}

// Connect returns the operator's client, which is closed when the test ends.
func Connect(t testing.TB, file *client.ClusterFile) *client.Client {
	t.Helper()
	operator, err := file.Connect(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { operator.Close() })
	return operator
}

// Carrier creates a root that reaches the services, and returns the token of one carrier under it.
func Carrier(t testing.TB, operator *client.Client, root string, services ...string) string {
	t.Helper()
	grant, err := operator.CreateRoot(t.Context(), &apiv1.CreateRootRequest{Root: root, Services: services})
	if err != nil {
		t.Fatal(err)
	}
	spawned, err := operator.Spawn(t.Context(), &apiv1.SpawnRequest{
		Token: grant.Token, Carriers: []*apiv1.CarrierSpec{{Name: "worker", Kind: "task", Services: services}},
	})
	if err != nil {
		t.Fatal(err)
	}
	return spawned.Carriers[0].Token
}

// Eventually calls try until it returns nil, and fails the test with its last error after two minutes.
func Eventually(t testing.TB, try func() error) {
	t.Helper()
	deadline := time.Now().Add(2 * time.Minute)
	for err := try(); err != nil; err = try() {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting: %v", err)
		}
		time.Sleep(20 * time.Millisecond)
	}
}
