package client

import (
	"context"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

// OpenToken returns a token that was sealed for the service. See guard.Guard.OpenToken.
func (s *Sink) OpenToken(ctx context.Context, r *apiv1.OpenTokenRequest) (*apiv1.OpenTokenResponse, error) {
	g, err := s.client.findPartition(ctx, s.service, seat{})
	if err != nil {
		return nil, err
	}
	routes := s.client.routes.Load()
	spares := routes.members(routes.Partitions(s.service)...)
	via := &unary{group: g, options: s.options, reads: true, spares: spares, anyNode: true}
	return apiv1.NewSinkClient(via).OpenToken(ctx, r)
}

// firstScoped returns the place of the first carrier that asks for a scope, or -1.
func firstScoped(request *apiv1.SpawnRequest) int {
	return slices.IndexFunc(request.GetCarriers(), func(s *apiv1.CarrierSpec) bool { return len(s.GetAllow()) > 0 })
}

// checkScopes refuses a scope that is given and empty. On the wire it would be none, and so the parent's whole scope.
func checkScopes(request *apiv1.SpawnRequest) error {
	for _, spec := range request.GetCarriers() {
		if allow := spec.GetAllow(); allow != nil && len(allow) == 0 {
			return reason.Invalid.Errorf("the allow of %.60q is empty; name its calls, "+
				"or leave it nil to give the carrier its parent's scope", spec.GetName())
		}
	}
	return nil
}

// checkScoped keeps back the tokens of a node before version 4, which drops a scope without a word.
func checkScoped(carriers []*apiv1.SpawnedCarrier, scoped int) error {
	if scoped < 0 || scoped >= len(carriers) {
		return nil
	}
	if t, err := token.Parse(carriers[scoped].Token); err != nil || t.Caveats != "" {
		return err
	}
	return reason.Invalid.Errorf("the node that answered does not know allow; finish upgrading the cluster")
}
