package client

import (
	"context"
	"crypto/rand"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/changeid"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// withChangeID gives all attempts of a change one id, so that a late attempt cannot undo a newer change.
// An edge draws none, because it sees only one attempt of its caller's.
//
// A cluster below the lowest version gets no id, and no change to a service. Its leader may be of a release that
// stores a request as it comes, and each member then stops for good at a field that it does not know.
func (u *unary) withChangeID(ctx context.Context, request any) (any, error) {
	change, isChange := request.(changeid.Request)
	if !isChange || u.relayedKey != nil || !change.ProtoReflect().IsValid() {
		return request, nil
	}
	version, err := u.recordedVersion(ctx)
	if err != nil {
		return nil, err
	}
	switch request.(type) {
	case *apiv1.SetServiceRequest, *apiv1.DeclareRequest, *apiv1.AddServiceRequest:
		err = version.Require(topology.LowestVersion, "a change to a service")
	}
	if version < topology.LowestVersion || change.GetChangeId() != "" {
		return request, err
	}
	return changeid.With(change, rand.Text()), nil
}

// recordedVersion asks the cluster, unless the version that the client last read is high enough.
func (u *unary) recordedVersion(ctx context.Context) (topology.Version, error) {
	if last := u.group.client.routes.Load().RecordedVersion(); last >= topology.LowestVersion {
		return last, nil
	}
	answer, err := apiv1.NewClusterClient(u).GetMap(ctx, &apiv1.GetMapRequest{})
	return topology.Version(answer.GetMap().GetClusterVersion()), err
}
