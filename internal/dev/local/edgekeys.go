package local

import (
	"context"
	"fmt"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/reason"
)

// createEdgeKeys is needed since edges are added after the cluster's first state was written.
func (c *Cluster) createEdgeKeys(ctx context.Context, plan *config.Plan) error {
	if len(plan.Edges) == 0 {
		return nil
	}
	return poll(ctx, func() (bool, error) {
		if err := c.Crashes(); err != nil {
			return true, err
		}
		operator, err := c.File.Connect(ctx)
		if err != nil {
			return false, err
		}
		defer operator.Close()
		for _, e := range plan.Edges {
			_, err := operator.Cluster(client.Options{Timeout: probeTimeout}).CreateKey(ctx, plan.EdgeKey(e))
			// Either key may have been revoked since the last start. The edge reports it if it has none.
			if why := reason.Of(err); why.Temporary() || why.Uncertain() {
				return false, fmt.Errorf("creating the API key of %s: %w", e.Name, err)
			}
		}
		return true, nil
	})
}
