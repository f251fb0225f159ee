package mcpguard

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/mcpguard/internal/toolserver"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/externalref"
	"github.com/rootfence/rootfence/token"
)

// kindMarks are the private parts of holds' void scopes. One that has seen helpers has none.
var kindMarks = map[toolserver.HoldKind]string{
	toolserver.MayGetHelpers: "hold=empty",
	toolserver.BesideATask:   "hold=spare",
}

// liftedTimeout is how long a kill may wait to hear whether a suspension is over.
const liftedTimeout = 10 * time.Second

var errNoHelpersCame = errors.New("no helper came, or another permit stands for it")

func isHold(attempt guard.Attempt) bool { return externalref.IsHold(attempt.VoidScope) }

// Hold implements toolserver.Sink.
func (v *sinkView) Hold(
	ctx context.Context, carrierToken string, kind toolserver.HoldKind, while func(toolserver.Fence) toolserver.HoldEnd,
) error {
	effect := guard.Effect{
		Token: carrierToken, Key: rand.Text(), Operation: "helper processes", Call: token.NoCall,
		Voidable: true, VoidScope: externalref.HelperScope + v.place.mark(), Distinct: true,
	}
	if mark := kindMarks[kind]; mark != "" {
		effect.VoidScope = externalref.WithPrivate(effect.VoidScope, mark)
	}
	act := func(_ context.Context, attempt guard.Attempt, _ []byte) (guard.Result, error) {
		live, end := context.WithCancel(attempt.Fenced())
		defer end()
		fence := &holdFence{sink: v, attempt: attempt, live: live}
		fence.watch()
		defer v.holds.Delete(attempt.ID)
		switch while(fence) {
		case toolserver.HelpersEnded:
			return guard.Result{}, nil
		case toolserver.NoHelpersCame:
			return guard.Result{}, guard.NotDone(errNoHelpersCame)
		default:
			return guard.Result{Kind: guard.Started, ExternalRef: externalref.HelpersLeft}, nil
		}
	}
	_, err := v.guard.Do(ctx, effect, guard.Func(act))
	return err
}

// holdFence implements toolserver.Fence.
type holdFence struct {
	sink    *sinkView
	attempt guard.Attempt
	// live ends with a revoke, and met also with a suspension.
	live, met context.Context
}

func (f *holdFence) watch() {
	met, end := context.WithCancel(f.live)
	f.met = met
	f.sink.holds.Store(f.attempt.ID, end)
}

func (f *holdFence) Attempt() string { return f.attempt.ID }

func (f *holdFence) Context() context.Context { return f.met }

func (f *holdFence) Lifted(ctx context.Context) bool {
	// It watches before it asks, so that no suspension falls between the two.
	f.watch()
	asking, end := context.WithTimeout(f.live, liftedTimeout)
	defer end()
	defer context.AfterFunc(ctx, end)()
	open, err := f.sink.guard.OpenAttempts(asking, f.attempt.Carrier.Birth.Name())
	return err == nil && f.live.Err() == nil && slices.ContainsFunc(open, func(a guard.Attempt) bool {
		return a.ID == f.attempt.ID && !a.Awaited && !a.Suspended
	})
}

// resolveHold tells a hold of this gateway that it is waited for, and ends one whose gateway has died.
// A gateway's lock proves it dead only once its servers' supervisors have ended too.
func (v *sinkView) resolveHold(attempt guard.Attempt) guard.Resolution {
	if end, own := v.holds.Load(attempt.ID); own && (attempt.Awaited || attempt.Suspended) {
		end.(context.CancelFunc)()
	}
	switch mark := externalref.Private(attempt.VoidScope); {
	case attempt.HolderState != ident.HolderStopped || attempt.ExternalRef != "":
		return guard.Resolution{Outcome: ident.Open}
	case mark == kindMarks[toolserver.BesideATask]:
		return guard.Resolution{Outcome: ident.Failed}
	case mark == kindMarks[toolserver.MayGetHelpers]:
		// Only the dead gateway knew whether one came.
		return guard.Resolution{Outcome: ident.Unknown}
	}
	return guard.Resolution{Outcome: ident.Committed}
}
