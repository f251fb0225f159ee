package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// checkNoSharedCalls refuses to take a service from the shared edges while they may have calls of it under way.
// They lose their rights as soon as the service's own edge has a key, and could then not settle those calls' permits.
func checkNoSharedCalls(ctx context.Context, cluster *clusterFlags, service string) error {
	c, err := cluster.connect(ctx)
	if err != nil {
		return err
	}
	busy, err := mayHaveCalls(ctx, c, service)
	if err != nil {
		return fmt.Errorf("nothing was changed, since the shared edges may have calls of %s: %w", service, err)
	}
	if busy {
		return fmt.Errorf("nothing was changed, since the shared edges could not finish their calls of %[1]s; run "+
			"`rootfence suspend --service %[1]s` until it succeeds, add and start the edge, and then resume", service)
	}
	return nil
}

func mayHaveCalls(ctx context.Context, c *client.Client, service string) (bool, error) {
	if !topology.Covers(c.Map().GetSuspended(), service) {
		for root, err := range c.Roots(ctx, &apiv1.ListRootsRequest{States: []string{"live"}}) {
			if err != nil || slices.Contains(root.Services, service) {
				return true, err
			}
		}
	}
	for permit, err := range c.Permits(ctx, &apiv1.ListPermitsRequest{Service: service}) {
		if err != nil || permit.HolderState != ident.HolderStopped {
			return true, err
		}
	}
	return false, nil
}
