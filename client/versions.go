package client

import (
	"context"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/declared"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// checkVersion keeps back a request that a node of an earlier release does not know,
// or would take and could not read again.
func (u *unary) checkVersion(ctx context.Context, request any) error {
	// The map's own number counts, since this client may be talking to a cluster that is older than LowestVersion.
	knownAt := func(v topology.Version) bool { return checkKnownAt(v, request) == nil }
	if knownAt(topology.FirstVersion) || knownAt(topology.Version(u.group.client.routes.Load().Proto.ClusterVersion)) {
		return nil
	}
	// The version may have risen since the client last read the map.
	answer, err := apiv1.NewClusterClient(u).GetMap(ctx, &apiv1.GetMapRequest{})
	if err != nil {
		return err
	}
	return checkKnownAt(topology.Version(answer.GetMap().GetClusterVersion()), request)
}

func checkKnownAt(v topology.Version, request any) error {
	switch request.(type) {
	case *apiv1.SetTrustRequest, *apiv1.RemoveTrustRequest, *apiv1.ListTrustsRequest:
		return v.Require(topology.SixthVersion, "a trust")
	case *apiv1.ListSignInsRequest:
		return v.Require(topology.SixthVersion, "a sign-in")
	case *apiv1.GetCallerRequest:
		return v.Require(topology.SixthVersion, "asking who the caller is")
	}
	return declared.CheckVersion(v, request)
}
