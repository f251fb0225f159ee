package front_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/backoff"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/core/schedule"
	"github.com/rootfence/rootfence/reason"
)

// asksForRetry reports an answer that a healthy cluster may give to any call when its machine stalls.
func asksForRetry(r reason.Reason) bool {
	return r == reason.StaleView || r == reason.Overloaded || r == reason.Unavailable || r == reason.OutcomeUnknown
}

// insist repeats a call while its answer asks for that, until the deadline.
// It reports whether an attempt before the last may have taken effect.
func insist(ctx context.Context, attempt func() reason.Reason) (unsure bool) {
	for failures, end := 1, time.Now().Add(deadline); ; failures++ {
		r := attempt()
		again := asksForRetry(r) || unsure && r == reason.InProgress
		if !again || time.Now().After(end) || !backoff.Wait(ctx, failures) {
			return unsure
		}
		unsure = unsure || r.Uncertain()
	}
}

// patient is a wire that insists on each unary call.
type patient struct {
	wire
	// unsure gets each method that was repeated after an attempt that may have taken effect.
	unsure *sync.Map
	// stalls, if set, must rise during an attempt for that attempt to be repeated.
	stalls *atomic.Int64
}

func (p patient) Invoke(ctx context.Context, method string, request, reply any, _ ...grpc.CallOption) (err error) {
	unsure := insist(ctx, func() reason.Reason {
		excused := p.excuse()
		proto.Reset(reply.(proto.Message))
		err = p.wire.Invoke(ctx, method, request, reply)
		if failure, ok := errors.AsType[*reason.Error](err); ok && excused() {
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
		p.unsure.Store(method, true)
	}
	return err
}

// excuse returns what reports whether an attempt that begins now may be repeated.
func (p patient) excuse() func() bool {
	if p.stalls == nil {
		return func() bool { return true }
	}
	before := p.stalls.Load()
	return func() bool { return p.stalls.Load() > before }
}

// countStalls counts the times that this process stands still for as long as a node lets a call wait.
func countStalls(ctx context.Context) *atomic.Int64 {
	stalls, last := new(atomic.Int64), time.Now()
	go pause.Every(ctx, schedule.MaxWait/25, func() {
		now := time.Now()
		if now.Sub(last) > schedule.MaxWait {
			stalls.Add(1)
		}
		last = now
	})
	return stalls
}

// isNew reports that a commit's answer is no replay, unless a lost answer explains the replay.
func (u *user) isNew(answer *apiv1.CommitResponse) bool {
	return !answer.Replayed || u.wasUnsureOf(apiv1.Sink_Commit_FullMethodName)
}

func (u *user) wasUnsureOf(method string) bool {
	_, was := u.unsure.Load(method)
	return was
}
