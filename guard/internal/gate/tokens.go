package gate

import (
	"cmp"
	"context"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/reason"
)

// Unfenced stands in the place of an outcome, for a request that passed without a token.
const Unfenced = "unfenced"

var errSlowPass = reason.Unavailable.Errorf("the request has no token, and the sink is too slow to say whether such " +
	"requests still pass; send the carrier's token, or try again")

// Nobody stands for all callers without a token, so that together they get one root's share of each bound.
// No root has an epoch 0.
var Nobody = ident.Carrier{Birth: ident.NewRoot("nobody", 0), Ordinal: 1}

// Pass runs a request without a token, within the bounds of effects, if the service is in observe mode.
// Otherwise it returns refusal. run must confirm its Passage if it waits before it sends.
func (g *Gate) Pass(
	ctx context.Context, refusal error, call string, size int, run func(ctx context.Context, p *Passage) error,
) error {
	if err := g.enter(Nobody, int64(size)); err != nil {
		return err
	}
	defer g.leave(Nobody, int64(size))
	p := &Passage{guard: g.guard, refusal: refusal, askedAt: time.Now()}
	answer, err := g.guard.AskToPass(ctx, call)
	if err != nil || !answer.GetPass() {
		return cmp.Or(err, refusal)
	}
	if err := p.Confirm(ctx); err != nil {
		return err
	}
	p.Limited, p.Declarations = answer.Limited, answer.Declarations
	if g.timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), g.timeout)
		defer cancel()
	}
	return run(ctx, p)
}

// Passage is a node's word that one request without a token may pass.
type Passage struct {
	// Limited says that the service allows only some calls.
	Limited bool
	// Declarations are the service's if they say that the call has no effects, and otherwise nil.
	Declarations *apiv1.Declarations

	guard   *guard.Guard
	refusal error
	askedAt time.Time
}

// AwaitRefusal returns once a node says that requests without a token no longer pass, or ctx ends.
func (p *Passage) AwaitRefusal(ctx context.Context) error {
	for pause.For(ctx, limits.UnfencedPass) {
		if pass, err := p.guard.PassUnfenced(ctx, true); !pass && reason.Of(err) != reason.Unavailable {
			return cmp.Or(err, p.refusal)
		}
	}
	return ctx.Err()
}

// Confirm returns nil if the request may be sent at once. It asks again if observe mode could have ended meanwhile.
func (p *Passage) Confirm(ctx context.Context) error {
	const maxTries = 3
	for tries := 0; time.Since(p.askedAt) >= limits.UnfencedPass; tries++ {
		if tries == maxTries {
			return errSlowPass
		}
		p.askedAt = time.Now()
		if pass, err := p.guard.PassUnfenced(ctx, true); err != nil || !pass {
			return cmp.Or(err, p.refusal)
		}
	}
	return nil
}
