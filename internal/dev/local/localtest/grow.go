package localtest

import (
	"errors"
	"slices"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
)

// Grow gives each service that many partitions, and returns once every node knows that they take roots.
func Grow(t testing.TB, operator *client.Client, partitions uint32, services ...string) {
	t.Helper()
	cluster := operator.Cluster(client.Options{})
	var version uint64
	for _, service := range services {
		request := &apiv1.GrowServiceRequest{Service: service, Partitions: partitions}
		change, err := cluster.GrowService(t.Context(), request)
		if err != nil {
			t.Fatal(err)
		}
		version = change.Map.Version
	}
	Eventually(t, func() error {
		health, err := cluster.GetHealth(t.Context(), &apiv1.GetHealthRequest{})
		behind := func(n *apiv1.NodeHealth) bool { return n.Status.GetMapVersion() < max(version, health.MapVersion) }
		starting := (*apiv1.GroupHealth).GetStarting
		if err == nil && (slices.ContainsFunc(health.Groups, starting) || slices.ContainsFunc(health.Nodes, behind)) {
			return errors.New("an added partition has not started, or a node has not heard so")
		}
		return err
	})
}
