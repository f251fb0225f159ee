package front_test

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

var (
	errLost     = reason.OutcomeUnknown.Errorf("the answer was lost")
	errNoLeader = reason.Unavailable.Errorf("there is no leader")
)

func TestOneEpochIsOneCut(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		// A request id adds only its pin, and the check that keeps a misspelt root from using the id up.
		for id, want := range map[string]string{"": "Cut", "id": "CheckRoots Pin Cut"} {
			var cuts atomic.Int32
			var mu sync.Mutex
			var calls []string
			r := newRig(t, nil, func(_ *topology.Group, request proto.Message, reply replica.Reply) {
				mu.Lock()
				calls = append(calls, string(proto.MessageName(request).Name()))
				mu.Unlock()
				if cut, ok := request.(*pb.Cut); ok && cut.WaitMs > 0 && cut.Actor == "tester" {
					cuts.Add(1)
				}
				switch request := request.(type) {
				case *pb.CheckRoots:
					reply(&pb.Empty{}, nil)
				case *pb.Pin:
					reply(request, nil)
				default:
					reply(revocations(request, "acknowledged"), nil)
				}
			})
			r.checksRoots.Store(true)
			got(r.authority.Revoke(t.Context(), &apiv1.RevokeRequest{Roots: epochs(1, "a"), RequestId: id})).ok(t)
			mu.Lock()
			equal(t, "calls", strings.Join(calls, " "), want)
			mu.Unlock()
			equal(t, "cuts that wait", cuts.Load(), 1)
		}
	})
}

func TestExactEpochsAreCutWhileTheShardOfTheirRequestIDIsSilent(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var cuts atomic.Int32
		r := newRig(t, nil, func(_ *topology.Group, request proto.Message, reply replica.Reply) {
			if _, pins := request.(*pb.Pin); pins {
				reply(nil, errNoLeader)
				return
			}
			cuts.Add(1)
			reply(revocations(request, "acknowledged"), nil)
		})
		request := &apiv1.RevokeRequest{Roots: epochs(1, "a"), RequestId: "id"}
		got(r.authority.Revoke(t.Context(), request)).fails(t, reason.OutcomeUnknown, "the epochs are cut")
		equal(t, "cuts", cuts.Load(), 1)
	})
}

func TestASuspensionDoesNotFailForTheShardOfItsRequestID(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, nil, func(_ *topology.Group, request proto.Message, reply replica.Reply) {
			if _, pins := request.(*pb.Pin); pins {
				reply(nil, errNoLeader)
			} else if _, suspends := request.(*pb.Suspend); suspends {
				resumed := &apiv1.Revocation{Root: "a", Epoch: 1, State: "live"}
				reply(&pb.SuspensionStates{States: []*pb.SuspensionState{{Revocation: resumed}}}, nil)
			} else {
				reply(revocations(request, "live"), nil)
			}
		})
		request := &apiv1.SuspendRequest{Roots: epochs(1, "a"), RequestId: "id", Reason: "test"}
		got(r.authority.Suspend(t.Context(), request)).fails(t, reason.Overruled, "have been resumed")
	})
}

func TestASuspensionDoesNotSucceedBeforeItsRequestIDIsChecked(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var suspensions atomic.Int32
		r := newRig(t, nil, func(_ *topology.Group, request proto.Message, reply replica.Reply) {
			switch request.(type) {
			case *pb.Pin:
				reply(nil, errNoLeader)
			case *pb.Suspend:
				suspensions.Add(1)
				held := &apiv1.Revocation{Root: "a", Epoch: 1, State: "live", Suspension: &apiv1.Suspension{Number: 1}}
				reply(&pb.SuspensionStates{States: []*pb.SuspensionState{{Revocation: held, Step: 1}}}, nil)
			default:
				reply(&pb.Empty{}, nil)
			}
		})
		request := &apiv1.SuspendRequest{Roots: epochs(1, "a"), RequestId: "id", Reason: "test"}
		got(r.authority.Suspend(t.Context(), request)).fails(t, reason.OutcomeUnknown, "suspended, as was asked")
		equal(t, "suspensions", suspensions.Load(), 1)
	})
}

func TestARevokeOutlastsFailovers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		steps := make(chan any, 8)
		for _, step := range []any{
			errLost, errNoLeader, reason.Overloaded.Errorf("full"), "cut",
			errLost, "fenced", errNoLeader, "acknowledged",
		} {
			steps <- step
		}
		r := newRig(t, nil, func(_ *topology.Group, request proto.Message, reply replica.Reply) {
			switch step := (<-steps).(type) {
			case error:
				reply(nil, step)
			case string:
				reply(revocations(request, step), nil)
			}
		})
		reply := got(r.authority.Revoke(t.Context(), &apiv1.RevokeRequest{
			Roots: epochs(1, "a"), WaitMs: new(uint32(60_000)),
		})).ok(t)
		equal(t, "acknowledged", reply.Revocations[0].Acknowledged, true)
	})
}

func TestPendingNeedsEveryCutCommitted(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, nil, func(to *topology.Group, request proto.Message, reply replica.Reply) {
			if _, cuts := request.(*pb.Cut); cuts && to.First > 0 {
				reply(nil, errNoLeader)
				return
			}
			reply(revocations(request, "cut"), nil)
		})
		got(r.authority.Revoke(t.Context(), &apiv1.RevokeRequest{
			Roots: epochs(1, numbered("r", 20)...), WaitMs: new(uint32(0)),
		})).
			fails(t, reason.OutcomeUnknown, "of 20 epochs is not confirmed", "no leader")
	})
}

func TestCutsGoOnWhenTheCallerHangsUp(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx, hangUp := context.WithCancel(t.Context())
		var attempts, cut atomic.Int32
		r := newRig(t, nil, func(_ *topology.Group, request proto.Message, reply replica.Reply) {
			if request, cuts := request.(*pb.Cut); cuts {
				hangUp()
				if attempts.Add(1) < 30 {
					reply(nil, errNoLeader)
					return
				}
				cut.Add(int32(len(request.Roots)))
			}
			reply(revocations(request, "cut"), nil)
		})
		request := &apiv1.RevokeRequest{Roots: epochs(1, numbered("r", 1000)...)}
		if _, err := r.authority.Revoke(ctx, request); err == nil {
			t.Error("a call that hung up got a reply")
		}
		eventually(t, "every root to be cut", func() bool { return cut.Load() == 1000 })
	})
}

func TestTheLargestRevokeNamesEveryEpoch(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, nil, func(to *topology.Group, request proto.Message, reply replica.Reply) {
			states := revocations(request, "cut")
			for _, state := range states.Revocations {
				state.Reason = strings.Repeat("why ", 20)
				state.WaitingOn = []*apiv1.Wait{{Step: "fence", Service: "mail"}}
				if len(states.Revocations) > 256 || !to.Owns(ident.SlotOf(state.Root)) {
					reply(nil, reason.Invalid.Errorf("%s got a wrong chunk", to.Name))
					return
				}
			}
			reply(states, nil)
		})
		names := numbered("r", limits.RootsPerRevoke)
		failure := got(r.authority.Revoke(t.Context(), &apiv1.RevokeRequest{
			Roots: epochs(1, names...), WaitMs: new(uint32(0)),
		})).
			fails(t, reason.Pending, "r0/1 (waiting for fence at mail)")
		if !slices.EqualFunc(failure.Revocations, names, func(s *apiv1.Revocation, name string) bool {
			return s.Root == name && len(s.WaitingOn) == 1
		}) {
			t.Errorf("the details have %d epochs, or not in request order", len(failure.Revocations))
		}
	})
}

func TestALostSpawnIsNeverCalledHarmless(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var attempts atomic.Int32
		r := newRig(t, nil, func(_ *topology.Group, _ proto.Message, reply replica.Reply) {
			if attempts.Add(1) == 1 {
				reply(nil, errLost)
			} else {
				reply(&pb.SpawnReplies{
					Replies: []*pb.SpawnReply{{Error: reason.ToProto(reason.Overloaded.Errorf("full"))}},
				}, nil)
			}
		})
		request := &apiv1.SpawnRequest{
			Token: r.token("a", "mail"), Carriers: []*apiv1.CarrierSpec{task("child", "mail")},
		}
		got(r.authority.Spawn(t.Context(), request)).fails(t, reason.OutcomeUnknown)
		got(r.authority.Spawn(t.Context(), request)).fails(t, reason.Overloaded)
		equal(t, "attempts", attempts.Load(), 3)
	})
}

// A shard's REVOKED speaks for the attempt whose answer was lost too. Its temporary refusals do not.
func TestALostRebindIsSettledOnlyByAFinalAnswer(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		for second, want := range map[reason.Reason]reason.Reason{
			reason.Revoked: reason.Revoked, reason.Overloaded: reason.OutcomeUnknown,
		} {
			var attempts atomic.Int32
			r := newRig(t, nil, func(_ *topology.Group, _ proto.Message, reply replica.Reply) {
				if attempts.Add(1) == 1 {
					reply(nil, errLost)
				} else {
					results := &pb.CarrierResults{Errors: []*apiv1.Error{reason.ToProto(second.Errorf("b says no"))}}
					reply(&pb.CarrierResultsList{Results: []*pb.CarrierResults{results}}, nil)
				}
			})
			request := &apiv1.RebindRequest{Carriers: []string{"a/1/1"}, ToRoot: "b", ToEpoch: 1}
			got(r.authority.Rebind(t.Context(), request)).fails(t, want, "b says no")
		}
	})
}

func TestARevokeThatMayBeAcknowledgedIsNotCalledPending(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		state := &apiv1.Revocation{Root: "a", Epoch: 1, State: "cut", Unconfirmed: true}
		r := newRig(t, nil, func(_ *topology.Group, request proto.Message, reply replica.Reply) {
			if _, inspects := request.(*pb.Inspect); inspects {
				reply(&pb.RootDetail{Root: &apiv1.Root{Root: "a", Epoch: 1, Revocation: state}}, nil)
			} else {
				reply(&pb.Revocations{Revocations: []*apiv1.Revocation{state}}, nil)
			}
		})
		epoch := &apiv1.RootEpoch{Root: "a", Epoch: 1}
		got(r.authority.GetRevocation(t.Context(), epoch)).fails(t, reason.Unavailable, "cannot confirm yet")
		got(r.authority.GetRoot(t.Context(), epoch)).fails(t, reason.Unavailable, "cannot confirm yet")
		revoke := &apiv1.RevokeRequest{Roots: []*apiv1.RootEpoch{epoch}, WaitMs: new(uint32(0))}
		got(r.authority.Revoke(t.Context(), revoke)).fails(t, reason.Pending, "cannot confirm yet")
	})
}

func TestListsNeverHideAPartition(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, nil, func(to *topology.Group, request proto.Message, reply replica.Reply) {
			switch request := request.(type) {
			case *pb.Inspect:
				reply(&pb.RootDetail{Root: &apiv1.Root{Root: "a", Epoch: 1}, Partitions: []uint32{4, 6}}, nil)
			case *pb.ListAcceptances:
				if to.Service == "tickets" {
					reply(&pb.AcceptancePage{Packed: []byte{0, 0}}, nil)
					return
				}
				reply(nil, errLost)
			case *pb.ListPermits:
				if to.First == 0 {
					reply(nil, errLost)
					return
				}
				reply(&pb.PermitPage{
					Permits: []*apiv1.Permit{{AgeMs: request.After}}, Next: (request.After + 1) % 2,
				}, nil)
			}
		})
		first := got(r.authority.ListPermits(t.Context(), &apiv1.ListPermitsRequest{})).ok(t)
		next := &apiv1.ListPermitsRequest{PageToken: first.NextPageToken}
		second := got(r.authority.ListPermits(t.Context(), next)).ok(t)
		if !slices.Equal(first.Unreachable, []string{"mail.0"}) || len(first.Permits) != 1 ||
			len(second.Permits) != 1 || second.Permits[0].AgeMs != 1 || second.NextPageToken != "" {
			t.Errorf("the pages are %v and %v", first, second)
		}
		got(r.authority.ListAcceptances(t.Context(), &apiv1.ListAcceptancesRequest{Root: "a"})).
			fails(t, reason.Unavailable, "mail.0")
	})
}

func TestOnlyAPartitionsLeaderResolvesItsPermits(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, nil, func(to *topology.Group, _ proto.Message, reply replica.Reply) {
			reply(&pb.PermitPage{Permits: []*apiv1.Permit{{AttemptId: to.Name}}}, nil)
		})
		due := &apiv1.ListPermitsRequest{DueOnly: true}
		own := got(r.Sink("mail").ListPermits(t.Context(), due)).ok(t).Permits
		if len(own) != 1 || own[0].AttemptId != "mail.0" {
			t.Errorf("the node's own resolver gets %v", own)
		}
		equal(t, "permits for a remote resolver", len(got(r.sink.ListPermits(t.Context(), due)).ok(t).Permits), 2)
	})
}

func TestAHangUpWhileTheRequestIDIsCheckedStopsNoCut(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx, hangUp := context.WithCancel(t.Context())
		var checks, cuts atomic.Int32
		r := newRig(t, nil, func(_ *topology.Group, request proto.Message, reply replica.Reply) {
			switch request.(type) {
			case *pb.CheckRoots:
				if hangUp(); checks.Add(1) < 30 {
					reply(nil, errNoLeader)
				} else {
					reply(&pb.Empty{}, nil)
				}
			case *pb.Pin:
				reply(nil, errNoLeader)
			default:
				cuts.Add(1)
				reply(revocations(request, "acknowledged"), nil)
			}
		})
		r.checksRoots.Store(true)
		if _, err := r.authority.Revoke(ctx, &apiv1.RevokeRequest{Roots: epochs(1, "a"), RequestId: "id"}); err == nil {
			t.Error("a call that hung up got a reply")
		}
		eventually(t, "the cut", func() bool { return cuts.Load() == 1 })
	})
}
