package mcpguard

import (
	"cmp"
	"context"
	"errors"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/internal/gate"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/toolserver"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/declared"
	"github.com/rootfence/rootfence/internal/wire/externalref"
	"github.com/rootfence/rootfence/internal/wire/traits"
	"github.com/rootfence/rootfence/token"
)

// holdScope is the void scope of a hold: a permit that is open while a stdio server's helpers run, or may come.
const holdScope = "mcp/helpers"

// maxSealedHolds bounds the holds that make seals wait, since each costs the gateway and the sink a heartbeat.
const maxSealedHolds = 1024

// kindMarks are the private parts of holds' void scopes. One that has seen helpers has none.
var kindMarks = map[toolserver.HoldKind]string{
	toolserver.MayGetHelpers: "hold=empty",
	toolserver.BesideACall:   "hold=spare",
}

var errNoHelpersCame = errors.New("no helper came, or another permit stands for it")

func isHold(attempt guard.Attempt) bool { return attempt.Traits.Outlasts == traits.Helpers }

// holdsRevoke is false for a call that is declared to have no effects, which includes that it starts no helper.
func holdsRevoke(effect guard.Effect, attempt guard.Attempt) bool {
	isDeclaredRead := effect.Read && attempt.Declarations.GetReadsStartNoHelpers()
	return !isDeclaredRead && declared.NoEffects(attempt.Declarations, cmp.Or(effect.Call, effect.Operation)) == ""
}

// endedAsRead reports that a declaration, and no answer or person, has ended a read's permit. It is true in doubt.
func (g *Gateway) endedAsRead(ctx context.Context, effect guard.Effect) bool {
	receipt, err := g.guard.LookUp(ctx, effect)
	return err != nil || receipt.GetOutcome() == ident.Read.String()
}

var errOldDeclaration = errors.New("the declaration about reads says nothing of helpers")

// doOrdinaryIfOld is Do, but runs a read as an ordinary effect if its declaration is from before cluster version 8.
// The sink would end that read's permit whatever the answer, and its owner never said that it starts no helper.
// This serves stored data.
func (g *Gateway) doOrdinaryIfOld(
	ctx context.Context, effect *guard.Effect, act guard.Func,
) (*apiv1.CommitResponse, error) {
	if !effect.Read || !g.watchesHelpers {
		return g.effects.Do(ctx, *effect, act)
	}
	isOld := false
	unlessOld := func(ctx context.Context, attempt guard.Attempt, payload []byte) (guard.Result, error) {
		if isOld = declared.ReadsAreOld(attempt.Declarations); isOld {
			return guard.Result{}, guard.NotDone(errOldDeclaration)
		}
		return act(ctx, attempt, payload)
	}
	if done, err := g.effects.Do(ctx, *effect, unlessOld); !isOld {
		return done, err
	}
	g.warnOfOldReads()
	effect.Read = false
	return g.effects.Do(ctx, *effect, act)
}

// watchedHold is one whose work waits for a fence.
type watchedHold struct {
	token string
	meet  context.CancelFunc
}

// Hold implements toolserver.Sink.
func (v *sinkView) Hold(
	ctx context.Context, carrierToken string, kind toolserver.HoldKind, while func(toolserver.Fence) toolserver.HoldEnd,
) error {
	effect := guard.Effect{
		Token: carrierToken, Key: gate.NewKey(), Operation: "helper processes", Call: token.NoCall,
		Voidable: true, VoidScope: holdScope, Traits: v.place.traits(traits.Helpers), Distinct: true,
	}
	if mark := kindMarks[kind]; mark != "" {
		effect.VoidScope = externalref.WithPrivate(effect.VoidScope, mark)
	}
	act := func(_ context.Context, attempt guard.Attempt, _ []byte) (guard.Result, error) {
		life, end := context.WithCancel(context.Background())
		defer end()
		fenced := attempt.Fenced()
		// The guard hears of a revoke, and the resolver also of a suspension, or of a seal that can wait no longer.
		fence := func() context.Context {
			met, meet := context.WithCancel(life)
			v.holds.Store(attempt.ID, watchedHold{carrierToken, meet})
			context.AfterFunc(fenced, func() {
				v.outlastSeal(met, carrierToken)
				meet()
			})
			return met
		}
		defer v.holds.Delete(attempt.ID)
		switch while(fence) {
		case toolserver.HelpersEnded:
			return guard.Result{}, nil
		case toolserver.NoHelpersCame:
			return guard.Result{}, guard.NotDone(errNoHelpersCame)
		default:
			return guard.Result{
				Kind: guard.Started, ExternalRef: externalref.HelpersLeft, Outlasts: traits.Helpers,
			}, nil
		}
	}
	_, err := v.guard.Do(ctx, effect, guard.Func(act))
	return err
}

// outlastSeal returns at once, unless only a seal that can wait has fenced the hold. It then returns when ctx ends.
func (v *sinkView) outlastSeal(ctx context.Context, carrierToken string) {
	if ctx.Err() != nil || !v.sealCanWait(ctx, carrierToken) {
		return
	}
	defer v.sealedHolds.Add(-1)
	if v.sealedHolds.Add(1) <= maxSealedHolds {
		<-ctx.Done()
	}
}

// resolveHold tells a hold of this gateway that it is waited for, and ends one whose gateway has died.
// A gateway's lock proves it dead only once its servers' supervisors have ended too.
func (v *sinkView) resolveHold(ctx context.Context, attempt guard.Attempt) guard.Resolution {
	if found, own := v.holds.Load(attempt.ID); own {
		if h := found.(watchedHold); attempt.Suspended || attempt.Awaited && !v.sealCanWait(ctx, h.token) {
			h.meet()
		}
	}
	switch mark := externalref.Private(attempt.VoidScope); {
	case attempt.HolderState != ident.HolderStopped || attempt.ExternalRef != "":
		return guard.Resolution{Outcome: ident.Open}
	case mark == kindMarks[toolserver.BesideACall]:
		return guard.Resolution{Outcome: ident.Failed}
	case mark == kindMarks[toolserver.MayGetHelpers]:
		// Only the dead gateway knew whether one came.
		return guard.Resolution{Outcome: ident.Unknown}
	}
	return guard.Resolution{Outcome: ident.Committed}
}
