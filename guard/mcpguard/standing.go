package mcpguard

import (
	"context"
	"slices"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/reason"
)

// A sink says only that a permit is fenced. The authority says why, and whether the carrier lives on.
// No permit ends on its word, and without its word the gateway takes a fence for a revoke.

// standingTimeout is how long an authority that is away can put off the end of a fenced carrier's work.
const standingTimeout = 2 * time.Second

func (v *sinkView) standing(ctx context.Context, carrierToken string) (*apiv1.CarrierStanding, error) {
	ctx, cancel := context.WithTimeout(ctx, standingTimeout)
	defer cancel()
	return v.guard.Standing(ctx, carrierToken)
}

// IsStopped implements toolserver.Sink.
func (v *sinkView) IsStopped(ctx context.Context, carrierToken string) (bool, error) {
	standing, err := v.standing(ctx, carrierToken)
	return standing.GetStopped(), err
}

// sealCanWait reports that nobody needs the end of a fenced carrier's permits yet. The token may be "".
func (v *sinkView) sealCanWait(ctx context.Context, carrierToken string) bool {
	if carrierToken == "" {
		return false
	}
	standing, _ := v.standing(ctx, carrierToken)
	return standing.GetSealCanWait()
}

// mayGetAnswer reports that a live agent may yet answer the question of a task for which a fence waits.
// A seal waits for that until its root is full, and a former root's revoke as long as for a call's question.
func (g *Gateway) mayGetAnswer(ctx context.Context, attempt guard.Attempt) bool {
	carrierToken := g.known.tokenOf(attempt)
	if carrierToken == "" || attempt.Suspended {
		return false
	}
	standing, _ := g.sink.standing(ctx, carrierToken)
	if standing.GetSealCanWait() {
		return true
	}
	if len(standing.GetReboundTo()) == 0 || standing.Finished || standing.Stopped {
		return false
	}
	since, waits := g.askingSince.Get(attempt.ID)
	if !waits {
		since = time.Now()
		g.askingSince.Put(attempt.ID, since)
	}
	if time.Since(since) > g.timeout-g.timeout/4 {
		return false
	}
	why := reason.Of(g.checkAuthority(ctx, carrierToken))
	return why != reason.Suspended && why != reason.Revoked
}

// checkOwner returns nil if the request's carrier made the task, or has the root under which it was made.
// A rebound maker's first root shares the task for as long as that root lives.
func (g *Gateway) checkOwner(ctx context.Context, q *request, t task) error {
	asker := q.client.Carrier
	holding := asker.String() + "\n" + string(t.under)
	if _, held := g.known.holdings.Get(holding); held || asker == t.maker || asker.Birth == t.under {
		return nil
	}
	isTasks := func(r *apiv1.RootEpoch) bool { return ident.NewRoot(r.Root, r.Epoch) == t.under }
	switch standing, err := g.sink.standing(ctx, q.token); {
	case reason.Of(err) == reason.Unauthenticated:
		return err
	case err != nil:
		return errOwnerUnknown
	case standing == nil && asker.Birth == t.root: // A node of release 0.6.0 does not name a carrier's roots.
		return nil
	case standing.GetFirstRootLive() && asker.Birth == t.root:
		return nil
	case slices.ContainsFunc(standing.GetReboundTo(), isTasks):
		g.known.holdings.Put(holding, struct{}{})
		return nil
	}
	return errNotOwnTask
}
