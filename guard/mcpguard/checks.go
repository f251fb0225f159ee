package mcpguard

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/internal/gate"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/toolserver"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/wire/traits"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

// checkScope marks a permit that only checks a carrier's authority, and under which nothing is ever sent.
const checkScope = "mcp/check"

var errOnlyChecked = errors.New("the permit was only a check")

// tryPermit gives a permit back unused, and reports whether there was one. A key that has run gets its replay.
func (g *Gateway) tryPermit(ctx context.Context, effect guard.Effect) (*apiv1.CommitResponse, bool, error) {
	admitted := false
	effect.Operation, effect.Voidable, effect.VoidScope, effect.Distinct = "check", true, checkScope, true
	effect.Call, effect.Traits = token.NoCall, traits.Traits{Adapter: traits.Gateway}
	done, err := g.effects.Do(ctx, effect, func(context.Context, guard.Attempt, []byte) (guard.Result, error) {
		admitted = true
		return guard.Result{}, guard.NotDone(errOnlyChecked)
	})
	if admitted {
		return nil, true, nil
	}
	return done, false, err
}

// checkAuthority returns nil if the carrier could act now.
func (g *Gateway) checkAuthority(ctx context.Context, carrierToken string) error {
	if carrierToken == "" {
		return g.checkObserved(ctx)
	}
	_, admitted, err := g.tryPermit(ctx, guard.Effect{Token: carrierToken, Key: gate.NewKey()})
	if !admitted && (err == nil || reason.Of(err).Uncertain()) {
		return reason.Unavailable.Errorf("the carrier's authority could not be checked; try again")
	}
	return err
}

// sinkView tells the table of sessions what the sink knows.
type sinkView struct {
	guard *guard.Guard
	place *place
	// holds has a watchedHold for each of this gateway's holds, by its attempt.
	holds sync.Map
	// sealedHolds counts those that make a seal wait.
	sealedHolds atomic.Int64

	// One listing a second serves all who asked before it began.
	mu     sync.Mutex
	listed time.Time
	open   map[string]guard.Attempt
	err    error
}

// IsRevoked is false while a rebind may still come, since the carrier would then need its session.
func (v *sinkView) IsRevoked(ctx context.Context, carrierToken string) bool {
	return reason.Of(v.guard.CheckToken(ctx, carrierToken)) == reason.Revoked
}

// openAttempts returns them by their ids. The caller must not change the map.
func (v *sinkView) openAttempts(ctx context.Context) (map[string]guard.Attempt, error) {
	asked := time.Now()
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.listed.Before(asked) {
		pause.For(ctx, time.Second-time.Since(v.listed))
		v.listed = time.Now()
		// It lists every root's, since a rebound carrier's permits are not under its own.
		open, err := v.guard.OpenAttempts(ctx, "")
		v.open, v.err = make(map[string]guard.Attempt, len(open)), err
		for _, attempt := range open {
			v.open[attempt.ID] = attempt
		}
	}
	return v.open, v.err
}

func (v *sinkView) ListOpen(ctx context.Context) (find func(string) toolserver.PermitState, ok bool) {
	for ctx.Err() == nil {
		if open, err := v.openAttempts(ctx); err == nil {
			return func(attempt string) toolserver.PermitState {
				return permitState(open[attempt])
			}, true
		}
	}
	return nil, false
}

func permitState(listed guard.Attempt) toolserver.PermitState {
	switch {
	case listed.ID == "":
		return toolserver.PermitEnded
	case listed.Awaited || listed.Suspended:
		return toolserver.PermitAwaited
	}
	return toolserver.PermitOpen
}

func (v *sinkView) MayHaveOpenTask(ctx context.Context, agent toolserver.Agent, session string) bool {
	open, err := v.openAttempts(ctx)
	for _, a := range open {
		// The sink may not have been told yet that a call became a task.
		own := a.Carrier == agent.Carrier || agent.Carrier == ident.Carrier{Birth: a.Carrier.Birth}
		if own && !isHold(a) && (a.ExternalRef == "" || taskOf(a).Session == session) {
			return true
		}
	}
	return err != nil
}
