package front_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/backoff"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/stall"
)

// asksForRetry reports an answer that a healthy cluster may give to any call when its machine stalls.
func asksForRetry(r reason.Reason) bool {
	return r == reason.StaleView || r == reason.Overloaded || r == reason.Unavailable || r == reason.OutcomeUnknown
}

// insist repeats a call that a stall has met, while its answer asks for that and until the deadline.
// It reports whether an attempt before the last may have taken effect.
func (u *user) insist(ctx context.Context, attempt func() reason.Reason) (unsure bool) {
	for failures, began := 1, time.Now(); ; failures++ {
		r := attempt()
		again := asksForRetry(r) || unsure && r == reason.InProgress
		if !again || !u.stalls.Since(began) || time.Since(began) > deadline || !backoff.Wait(ctx, failures) {
			return unsure
		}
		stall.CountRerun(u)
		unsure = unsure || r.Uncertain()
	}
}

// patient is a wire that insists on each unary call.
type patient struct {
	wire
	user *user
}

func (p patient) Invoke(ctx context.Context, method string, request, reply any, _ ...grpc.CallOption) (err error) {
	unsure := p.user.insist(ctx, func() reason.Reason {
		proto.Reset(reply.(proto.Message))
		err = p.wire.Invoke(ctx, method, request, reply)
		if failure, ok := errors.AsType[*reason.Error](err); ok {
			if failure.Reason == reason.InProgress && method == apiv1.Authority_Rebind_FullMethodName {
				return reason.OutcomeUnknown // A partition was slow to confirm its grant.
			}
			return failure.Reason
		}
		if list, ok := reply.(interface{ GetUnreachable() []string }); ok && len(list.GetUnreachable()) > 0 {
			return reason.Unavailable
		}
		return "" // The answer stands, also if it is malformed.
	})
	if unsure {
		p.user.unsure.Store(method, true)
	}
	return err
}

// isNew reports that a commit's answer is no replay, unless a lost answer explains the replay.
func (u *user) isNew(answer *apiv1.CommitResponse) bool {
	return !answer.Replayed || u.wasUnsureOf(apiv1.Sink_Commit_FullMethodName)
}

func (u *user) wasUnsureOf(method string) bool {
	_, was := u.unsure.Load(method)
	return was
}

// The bubble's clock stands still while the meter syncs, so the machine is calm.
func TestNoCallIsRepeatedOnACalmMachine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		u, attempts := &user{T: t, stalls: stall.Start(t)}, 0
		unsure := u.insist(t.Context(), func() reason.Reason {
			attempts++
			time.Sleep(time.Second)
			return reason.OutcomeUnknown
		})
		equal(t, "attempts", attempts, 1)
		equal(t, "unsure", unsure, false)
	})
}
