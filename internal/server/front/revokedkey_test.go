package front_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/permitid"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

var errKeyRevoked = reason.Unauthenticated.Errorf("the key was revoked")

// answerRead answers what a call reads before its change: one block stands, and no permit is open.
func answerRead(request proto.Message) proto.Message {
	switch request.(type) {
	case *pb.ListBlocks:
		return &pb.Blocks{Blocks: []*pb.BlockRecord{{Labels: blockedLabels, Stands: true, Revision: 1}}}
	case *pb.ListPermits:
		return &pb.PermitPage{}
	case *pb.Inspect:
		return &pb.RootDetail{}
	}
	return nil
}

var blockedLabels = map[string]string{"team": "a"}

// refusingRig refuses every key from its first change on, and counts the changes that are asked for.
func refusingRig(t *testing.T, refusal *reason.Error, answer proto.Message, failure error) (*rig, *atomic.Int32) {
	var r atomic.Pointer[rig]
	var requests atomic.Int32
	r.Store(newRig(t, nil, func(_ *topology.Group, request proto.Message, reply replica.Reply) {
		if read := answerRead(request); read != nil {
			reply(read, nil)
			return
		}
		r.Load().keyRefusal.Store(refusal)
		requests.Add(1)
		reply(answer, failure)
	}))
	return r.Load(), &requests
}

func TestAKeyThatIsRefusedWhileItsShardAnswersGetsNoToken(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		for _, refusal := range []*reason.Error{errKeyRevoked, reason.StaleView.Errorf("the lease has ended")} {
			r, _ := refusingRig(t, refusal, &apiv1.RootEpoch{Root: "a", Epoch: 2}, nil)
			request := &apiv1.ReauthorizeRequest{Root: "a", AfterEpoch: 1}
			got(r.authority.Reauthorize(t.Context(), request)).fails(t, reason.OutcomeUnknown, "withheld")
		}
	})
}

func TestAKeyThatIsRevokedWhileItsCallWaitsGetsNoFurtherAttempt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		carrier := ident.Carrier{Birth: ident.NewRoot("a", 1), Ordinal: 1}
		permit := permitid.ID{
			Cluster: rigMap(t).Proto.ClusterId, Service: "mail", Carrier: carrier, Key: []byte("k"), Attempt: 1,
		}.String()
		for name, call := range map[string]func(context.Context, apiv1.AuthorityClient, reason.Reason){
			"CreateRoot": func(ctx context.Context, c apiv1.AuthorityClient, want reason.Reason) {
				got(c.CreateRoot(ctx, &apiv1.CreateRootRequest{Root: "a", Services: []string{"mail"}})).fails(t, want)
			},
			"Renew": func(ctx context.Context, c apiv1.AuthorityClient, want reason.Reason) {
				got(c.Renew(ctx, &apiv1.RenewRequest{Root: "a", Epoch: 1})).fails(t, want)
			},
			"Rebind": func(ctx context.Context, c apiv1.AuthorityClient, want reason.Reason) {
				request := &apiv1.RebindRequest{Carriers: []string{"a/1/1"}, ToRoot: "b", ToEpoch: 1}
				got(c.Rebind(ctx, request)).fails(t, want)
			},
			"Resume": func(ctx context.Context, c apiv1.AuthorityClient, want reason.Reason) {
				got(c.Resume(ctx, &apiv1.ResumeRequest{Roots: epochs(1, "a"), Suspension: 1})).fails(t, want)
			},
			"Unblock": func(ctx context.Context, c apiv1.AuthorityClient, want reason.Reason) {
				got(c.Unblock(ctx, &apiv1.UnblockRequest{Labels: blockedLabels})).fails(t, want)
			},
			"SettlePermit": func(ctx context.Context, c apiv1.AuthorityClient, want reason.Reason) {
				request := &apiv1.SettlePermitRequest{Permit: permit, Outcome: "failed", Note: "n"}
				got(c.SettlePermit(ctx, request)).fails(t, want)
			},
			"AmendOutcome": func(ctx context.Context, c apiv1.AuthorityClient, want reason.Reason) {
				got(c.AmendOutcome(ctx, &apiv1.AmendOutcomeRequest{
					Service: "mail", Carrier: carrier.String(), Key: "k", Outcome: "failed", Note: "n",
				})).fails(t, want)
			},
			"AbandonPermits": func(ctx context.Context, c apiv1.AuthorityClient, want reason.Reason) {
				request := &apiv1.AbandonPermitsRequest{Permits: []string{permit}, Note: "n"}
				got(c.AbandonPermits(ctx, request)).fails(t, want)
			},
		} {
			// Only an attempt without an answer may have changed something.
			for failure, want := range map[error]reason.Reason{
				errNoLeader: reason.Unauthenticated, errLost: reason.OutcomeUnknown,
			} {
				r, requests := refusingRig(t, errKeyRevoked, nil, failure)
				call(t.Context(), r.authority, want)
				equal(t, "attempts of "+name, requests.Load(), 1)
			}
		}
	})
}
