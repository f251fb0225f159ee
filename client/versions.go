package client

import (
	"context"
	"crypto/rand"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/changeid"
	"github.com/rootfence/rootfence/internal/wire/declared"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// checkVersion keeps back a request that a node of an earlier release does not know,
// or would take and could not read again.
func (u *unary) checkVersion(ctx context.Context, request any) error {
	knownAt := func(v topology.Version) bool { return checkKnownAt(v, request) == nil }
	if knownAt(topology.FirstVersion) {
		return nil
	}
	version, err := u.clusterVersion(ctx, knownAt)
	if err != nil {
		return err
	}
	return checkKnownAt(version, request)
}

// clusterVersion asks the cluster, unless the version that the client last read is high enough.
// The map's own number counts, since this client may be talking to a cluster that is older than LowestVersion.
func (u *unary) clusterVersion(ctx context.Context, enough func(topology.Version) bool) (topology.Version, error) {
	if last := topology.Version(u.group.client.routes.Load().Proto.ClusterVersion); enough(last) {
		return last, nil
	}
	answer, err := apiv1.NewClusterClient(u).GetMap(ctx, &apiv1.GetMapRequest{})
	return topology.Version(answer.GetMap().GetClusterVersion()), err
}

// withChangeID gives all attempts of a change one id, so that a late attempt cannot undo a newer change.
// An edge draws none, because it sees only one attempt of its caller's.
func (u *unary) withChangeID(ctx context.Context, request any) (any, error) {
	change, isChange := request.(changeid.Request)
	if !isChange || change.GetChangeId() != "" || u.relayedKey != nil || !change.ProtoReflect().IsValid() {
		return request, nil
	}
	takesIDs := func(v topology.Version) bool { return v >= topology.SeventhVersion }
	if version, err := u.clusterVersion(ctx, takesIDs); err != nil || !takesIDs(version) {
		return request, err
	}
	return changeid.With(change, rand.Text()), nil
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
