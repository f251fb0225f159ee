package gate

import (
	"context"

	"github.com/rootfence/rootfence/ident"
)

// Unfenced stands in the place of an outcome, for a request that passed without a token.
const Unfenced = "unfenced"

// Nobody stands for all callers without a token, so that together they get one root's share of each bound.
// No root has an epoch 0.
var Nobody = ident.Carrier{Birth: ident.NewRoot("nobody", 0), Ordinal: 1}

// Pass runs a request without a token, within the bounds of effects, if the service is in observe mode.
// Otherwise it returns refusal. run is told whether the service allows only some calls.
func (g *Gate) Pass(
	ctx context.Context, refusal error, call string, size int, run func(ctx context.Context, limited bool) error,
) error {
	if err := g.enter(Nobody, int64(size)); err != nil {
		return err
	}
	defer g.leave(Nobody, int64(size))
	pass, limited, err := g.guard.PassUnfencedCall(ctx, call)
	if err != nil {
		return err
	} else if !pass {
		return refusal
	}
	if g.timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), g.timeout)
		defer cancel()
	}
	return run(ctx, limited)
}
