package guard

import (
	"context"
	"time"
)

// afterHangUp is how long an upstream has to answer once its caller has gone.
const afterHangUp = time.Minute

// outlastHangUp returns a context that ends with ctx, but only afterHangUp later if that is cancelled with no cause.
// That is how servers report a caller that has gone. An act that stopped then would never
// see its answer, so any agent could keep its own revoke waiting for a person.
func outlastHangUp(ctx context.Context) (_ context.Context, stop func()) {
	if ctx.Done() == nil {
		return ctx, func() {}
	}
	acting, stopDeadline := context.WithoutCancel(ctx), func() {}
	if deadline, ok := ctx.Deadline(); ok {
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
