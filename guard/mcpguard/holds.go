package mcpguard

import (
	"context"
	"crypto/rand"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/token"
)

// helperScope marks a hold: a permit that is open while the helper processes of a stdio server run.
const helperScope = "mcp/helpers"

// Hold implements toolserver.Sink.
func (v *sinkView) Hold(ctx context.Context, carrierToken string, while func(context.Context) bool) error {
	effect := guard.Effect{
		Token: carrierToken, Key: rand.Text(), Operation: "helper processes", Call: token.NoCall,
		Voidable: true, VoidScope: helperScope, Distinct: true,
	}
	act := func(_ context.Context, attempt guard.Attempt, _ []byte) (guard.Result, error) {
		awaited, end := context.WithCancel(attempt.Fenced())
		defer end()
		v.holds.Store(attempt.ID, end)
		defer v.holds.Delete(attempt.ID)
		if !while(awaited) {
			return guard.Result{Kind: guard.Started, ExternalRef: "some may not have been killed"}, nil
		}
		return guard.Result{}, nil
	}
	_, err := v.guard.Do(ctx, effect, guard.Func(act))
	return err
}

// resolveHold tells a hold of this gateway that it is waited for, and ends one whose gateway has died.
// A gateway's lock proves it dead only once its servers' supervisors have ended too.
func (v *sinkView) resolveHold(attempt guard.Attempt) guard.Resolution {
	if end, own := v.holds.Load(attempt.ID); own && (attempt.Awaited || attempt.Suspended) {
		end.(context.CancelFunc)()
	}
	if attempt.HolderState == ident.HolderStopped && attempt.ExternalRef == "" {
		return guard.Resolution{Outcome: ident.Committed}
	}
	return guard.Resolution{Outcome: ident.Open}
}
