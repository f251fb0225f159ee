package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/reason"
)

func createEdgeKey(command *cobra.Command, cluster *clusterFlags, key *apiv1.CreateKeyRequest) error {
	if _, err := callCluster(command.Context(), cluster, apiv1.ClusterClient.CreateKey, key); err != nil {
		return fmt.Errorf("the edge's API key may not exist yet, so run this again: %w", err)
	}
	return nil
}

func revokeEdgeKey(command *cobra.Command, cluster *clusterFlags, plan *config.Plan, dir, name string) error {
	e := plan.Edge(name)
	if e == nil {
		return nil
	}
	listed, err := callCluster(command.Context(), cluster, apiv1.ClusterClient.ListKeys, &apiv1.ListKeysRequest{})
	if err != nil {
		return fmt.Errorf("the edge's API key still works, so run this again: %w", err)
	}
	if err := plan.CheckEdgeKeys(dir, name, listed.Keys); err != nil {
		return err
	}
	request := &apiv1.RevokeKeyRequest{Name: plan.EdgeKey(e).Name}
	_, err = callCluster(command.Context(), cluster, apiv1.ClusterClient.RevokeKey, request)
	if err != nil && reason.Of(err) != reason.NotFound {
		return fmt.Errorf("the edge's API key may still work, so run this again: %w", err)
	}
	return nil
}
