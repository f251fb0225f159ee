package guard_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	"github.com/rootfence/rootfence/guard"
)

func TestOnlyAHangUpIsKeptFromTheAct(t *testing.T) {
	stopping := errors.New("stopping")
	for name, c := range map[string]struct {
		timeout  time.Duration
		cause    error
		voidable bool
		after    time.Duration
		want     error
	}{
		"a hang-up":                 {timeout: time.Hour, after: time.Minute, want: context.Canceled},
		"a deadline after one":      {timeout: time.Second, after: time.Second, want: context.DeadlineExceeded},
		"a cause":                   {timeout: time.Hour, cause: stopping, want: stopping},
		"one that a resolver mends": {timeout: time.Hour, voidable: true, want: context.Canceled},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, stop := context.WithTimeout(t.Context(), c.timeout)
			defer stop()
			ctx, cancel := context.WithCancelCause(ctx)
			g, e, began := newGuard(&fakeSink{}), effect, time.Now()
			e.Voidable = c.voidable
			act := func(ctx context.Context, _ guard.Attempt, _ []byte) (guard.Result, error) {
				cancel(c.cause)
				<-ctx.Done()
				return guard.Result{}, context.Cause(ctx)
			}
			_, err := g.Do(ctx, e, guard.Func(act))
			if !errors.Is(err, c.want) || time.Since(began) != c.after {
				t.Errorf("%s: the act ended after %v with %v", name, time.Since(began), err)
			}
			closeGuard(t, g)
		})
	}
}

// grpcCall is what a gRPC server puts into a handler's context.
type grpcCall struct {
	grpc.ServerTransportStream
	ctx context.Context
}

func (c grpcCall) Context() context.Context { return c.ctx }

func TestAGRPCCallersDeadlineIsKeptFromTheAct(t *testing.T) {
	for own, want := range map[time.Duration]time.Duration{
		time.Hour: time.Second + time.Minute, time.Millisecond: time.Millisecond,
	} {
		synctest.Test(t, func(t *testing.T) {
			callers, stop := context.WithTimeout(t.Context(), time.Second)
			defer stop()
			handlers := grpc.NewContextWithServerTransportStream(callers, grpcCall{ctx: callers})
			ctx, cancel := context.WithTimeout(handlers, own)
			defer cancel()
			g, began := newGuard(&fakeSink{}), time.Now()
			act := func(ctx context.Context, _ guard.Attempt, _ []byte) (guard.Result, error) {
				<-ctx.Done()
				return guard.Result{}, ctx.Err()
			}
			_, _ = g.Do(ctx, effect, guard.Func(act))
			if time.Since(began) != want {
				t.Errorf("with the service's own timeout of %v, the act ended after %v", own, time.Since(began))
			}
			closeGuard(t, g)
		})
	}
}
