package gate

import (
	"context"
	"errors"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/reason"
)

// actWhileWanted runs a call that has no effects. Nothing needs its answer but its caller,
// so it ends when that hangs up, or has no root left.
func (g *Gate) actWhileWanted(
	ctx, request context.Context, token string, act func(context.Context) (guard.Result, error),
) (guard.Result, error) {
	ctx, stop := g.guard.Watch(ctx, token)
	defer stop()
	defer context.AfterFunc(request, stop)()
	result, err := act(ctx)
	switch cause := context.Cause(ctx); {
	case err == nil:
	case guard.IsFenced(cause):
		err = &unanswered{cause}
	case !guard.IsNotDone(err):
		err = &unanswered{reason.Unavailable.Errorf("the call got no whole answer (%v). "+
			"It has no effects, so send it again, with the same key or none", err)}
	}
	return result, err
}

// unanswered is the error of such a call, as its caller is told.
type unanswered struct{ error }

// forCaller returns that, or nil for any other error.
func forCaller(actErr error) error {
	if u, ok := errors.AsType[*unanswered](actErr); ok {
		return u.error
	}
	return nil
}
