package local

import (
	"context"
	"fmt"

	"github.com/rootfence/rootfence/internal/server/config"
)

// EdgeURLs returns the URLs of the edges that serve a service. For "" they are those that the services share.
func (c *Cluster) EdgeURLs(service string) []string {
	urls := map[string][]string{}
	for _, edge := range c.File.Edges {
		urls[edge.Service] = append(urls[edge.Service], edge.URL)
	}
	if own := urls[service]; own != nil {
		return own
	}
	return urls[""]
}

// addEdges gives a cluster the edges that it lacks, whichever release has laid it out.
func (c *Cluster) addEdges(plan *config.Plan) error {
	had := len(plan.Edges)
	if err := plan.PlaceEdges(&c.spec.Edges); err != nil || len(plan.Edges) == had {
		return err
	}
	return plan.SaveEdges(c.spec.Dir)
}

func (c *Cluster) runEdges(ctx context.Context, plan *config.Plan) error {
	if err := c.createEdgeKeys(ctx, plan); err != nil {
		return err
	}
	for i, planned := range plan.Edges {
		if err := awaitRelease(ctx, func() error { return checkFree(planned.Listen) }); err != nil {
			return fmt.Errorf("the port of %s is taken: %w; if that edge was started by hand, stop it first",
				planned.Name, err)
		}
		edge := &c.File.Edges[i]
		edge.Argv = []string{c.spec.nodeProgram(), "edge", "--config", edge.Config}
		if err := c.run(edge.Name, edge.Argv); err != nil {
			return err
		}
	}
	return nil
}
