package field

import (
	"slices"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/fleet"
	"github.com/rootfence/rootfence/test/must"
)

func errorOf[T any](_ T, err error) error { return err }

func TestALimitedRevokerStopsOnlyItsIssuersRoots(t *testing.T) {
	s := start(t, local.Spec{Colocate: true})
	ours, rival := s.withKey("ours", "issuer"), s.withKey("rival", "issuer")
	onCall := s.withKey("on-call", "revoker:ours")
	s.withKey("itself", "revoker:itself")
	s.Want(errorOf(s.Client.Cluster(client.Options{}).CreateKey(s.Ctx,
		&apiv1.CreateKeyRequest{Name: "slip", Roles: []string{"revoker:nobody"}})), reason.NotFound)
	labels := map[string]string{"user": "ada"}
	for root, by := range map[string]*client.Client{"a": ours, "b": ours, "theirs": rival} {
		must.Get(by.CreateRoot(s.Ctx, &apiv1.CreateRootRequest{Root: root, Services: fleet.Services, Labels: labels}))
	}
	// A root stays its issuer's when an operator reauthorizes it.
	must.Get(onCall.RevokeAndWait(s.Ctx, fleet.Revocation("b")))
	must.Get(onCall.GetCertificate(s.Ctx, fleet.First("b")))
	must.Get(s.Client.Reauthorize(s.Ctx, &apiv1.ReauthorizeRequest{Root: "b", AfterEpoch: 1}))

	theirs := fleet.First("theirs")
	both, newest := []*apiv1.RootEpoch{fleet.First("a"), theirs}, []*apiv1.RootEpoch{{Root: "theirs"}}
	must.Get(s.Client.Suspend(s.Ctx, &apiv1.SuspendRequest{Roots: both[1:], Reason: "by the operator"}))
	for name, err := range map[string]error{
		"revoke":  errorOf(onCall.Revoke(s.Ctx, &apiv1.RevokeRequest{Roots: both})),
		"newest":  errorOf(onCall.Revoke(s.Ctx, &apiv1.RevokeRequest{Roots: newest, RequestId: "newest"})),
		"dry run": errorOf(onCall.Revoke(s.Ctx, &apiv1.RevokeRequest{Roots: both, DryRun: true})),
		"block":   errorOf(onCall.Revoke(s.Ctx, &apiv1.RevokeRequest{Labels: labels, Block: true, RequestId: "block"})),
		"unblock": errorOf(onCall.Unblock(s.Ctx, &apiv1.UnblockRequest{Labels: labels})),
		"suspend": errorOf(onCall.Suspend(s.Ctx, &apiv1.SuspendRequest{Roots: both})),
		"resume":  errorOf(onCall.Resume(s.Ctx, &apiv1.ResumeRequest{Roots: both[1:], Suspension: 1})),
		"root":    errorOf(onCall.GetRoot(s.Ctx, theirs)),
		"state":   errorOf(onCall.GetRevocation(s.Ctx, theirs)),
		"ledger":  errorOf(onCall.ListAcceptances(s.Ctx, &apiv1.ListAcceptancesRequest{Root: "theirs", Epoch: 1})),
		"permits": errorOf(onCall.ListPermits(s.Ctx, &apiv1.ListPermitsRequest{})),
		"settle":  errorOf(onCall.SettlePermit(s.Ctx, &apiv1.SettlePermitRequest{})),
		"history": errorOf(onCall.ListIncidents(s.Ctx, &apiv1.ListIncidentsRequest{})),
	} {
		s.check(reason.Of(err) == reason.Forbidden, "%s: got %v", name, err)
	}
	s.Want(errorOf(onCall.Revoke(s.Ctx, &apiv1.RevokeRequest{Issuer: "rival", RequestId: "rival"})), reason.NotFound)
	for _, root := range must.Get(onCall.ListRoots(s.Ctx, &apiv1.ListRootsRequest{})).Roots {
		s.check(root.Root != "theirs", "the list has %v", root)
	}

	paused := must.Get(onCall.Suspend(s.Ctx, &apiv1.SuspendRequest{Labels: labels, RequestId: "pause"}))
	s.check(len(paused.Suspensions) == 2, "it suspended %v", paused.Suspensions)
	must.Get(onCall.Resume(s.Ctx, &apiv1.ResumeRequest{Labels: labels, RequestId: "pause"}))
	revoked := must.Get(onCall.RevokeAndWait(s.Ctx, &apiv1.RevokeRequest{Labels: labels, RequestId: "leak"}))
	s.check(len(revoked.Revocations) == 2, "it revoked %v", revoked.Revocations)
	var certified []string
	request := &apiv1.RevokeRequest{Labels: labels, RequestId: "leak", WaitMs: new(uint32(60_000))}
	s.Must(onCall.RevokeAndCertify(s.Ctx, request, func(e *apiv1.RevokeEvent) error {
		if e.Certificate != nil {
			certified = append(certified, e.Certificate.Root)
		}
		return nil
	}))
	slices.Sort(certified)
	s.check(slices.Equal(certified, []string{"a", "b"}), "it got the certificates of %v", certified)
	state := must.Get(s.Client.GetRevocation(s.Ctx, theirs))
	s.check(state.State == "live" && state.Suspension.GetNumber() == 1, "the other issuer's root is %v", state)
}
