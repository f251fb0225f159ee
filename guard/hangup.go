package guard

import (
	"context"
	"time"

	"google.golang.org/grpc"
)

// afterHangUp is how long an upstream has to answer once its caller has gone.
const afterHangUp = time.Minute

// outlastHangUp returns a context that ends with ctx, but only afterHangUp later if that is cancelled with no cause,
// as servers do for a caller that has gone, or reaches the deadline of a gRPC caller. An act that stopped
// then would never see its answer, so any agent could keep its own revoke waiting for a person.
func outlastHangUp(ctx context.Context) (_ context.Context, stop func()) {
	if ctx.Done() == nil {
		return ctx, func() {}
	}
	acting, stopDeadline := context.WithoutCancel(ctx), func() {}
	if deadline, ok := ctx.Deadline(); ok && !isCallersDeadline(ctx, deadline) {
		acting, stopDeadline = context.WithDeadline(acting, deadline)
	}
	acting, cancel := context.WithCancelCause(acting)
	detach := context.AfterFunc(ctx, func() {
		cause := context.Cause(ctx)
		if cause == context.Canceled || ctx.Err() == context.DeadlineExceeded { //nolint:errorlint // Not if wrapped.
			select {
			case <-time.After(afterHangUp):
			case <-acting.Done():
			}
		}
		cancel(cause)
	})
	return acting, func() {
		detach()
		cancel(nil)
		stopDeadline()
	}
}

func isCallersDeadline(ctx context.Context, deadline time.Time) bool {
	call, ok := grpc.ServerTransportStreamFromContext(ctx).(interface{ Context() context.Context })
	if !ok {
		return false
	}
	callers, ok := call.Context().Deadline()
	return ok && callers.Equal(deadline)
}
