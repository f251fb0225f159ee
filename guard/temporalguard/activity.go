package temporalguard

import (
	"context"
	"errors"
	"fmt"

	"go.temporal.io/sdk/interceptor"
	"go.temporal.io/sdk/temporal"

	"github.com/rootfence/rootfence/reason"
)

type tokenKey struct{}

// Token returns the token of the running activity, whose attempts all have the same carrier.
// It is empty, and so refused by every service, if the workflow was started without WithParent.
func Token(ctx context.Context) string {
	text, _ := ctx.Value(tokenKey{}).(string)
	return text
}

// InterceptActivity implements Temporal's interface.
func (f *Fence) InterceptActivity(
	_ context.Context, next interceptor.ActivityInboundInterceptor,
) interceptor.ActivityInboundInterceptor {
	return &activityRunner{interceptor.ActivityInboundInterceptorBase{Next: next}, f}
}

type activityRunner struct {
	interceptor.ActivityInboundInterceptorBase
	fence *Fence
}

func (a *activityRunner) ExecuteActivity(ctx context.Context, in *interceptor.ExecuteActivityInput) (any, error) {
	l, err := readLineage(interceptor.Header(ctx))
	if err != nil {
		return nil, err
	}
	if l == nil {
		return a.Next.ExecuteActivity(ctx, in)
	}
	text, err := a.fence.workflowToken(ctx, *l)
	if err == nil {
		text, err = a.fence.spawn(ctx, text, l.Activity, activityKind)
	}
	if l.Wait > 0 {
		if err == nil {
			// Only a new name is refused under a suspension.
			_, err = a.fence.spawn(ctx, text, fmt.Sprint("resumed ", l.Wait), probeKind)
		}
		if errors.Is(err, reason.Suspended) {
			return nil, temporal.NewApplicationErrorWithOptions(err.Error(), string(reason.Suspended),
				temporal.ApplicationErrorOptions{Category: temporal.ApplicationErrorCategoryBenign})
		}
		// After a revoke too the activity runs again, and learns what became of its earlier effects.
		if errors.Is(err, reason.Revoked) || errors.Is(err, reason.TooLarge) {
			return nil, nil
		}
		return nil, err
	}
	var result any
	if err == nil {
		result, err = a.Next.ExecuteActivity(context.WithValue(ctx, tokenKey{}, text), in)
	}
	// SUSPENDED ends Temporal's retries too, since the workflow waits it out without spending attempts.
	for _, stop := range []reason.Reason{reason.Revoked, reason.Suspended} {
		if errors.Is(err, stop) {
			return nil, temporal.NewNonRetryableApplicationError(err.Error(), string(stop), nil)
		}
	}
	return result, err
}
