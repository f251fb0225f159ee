package guard

import (
	"context"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/traits"
	"github.com/rootfence/rootfence/reason"
)

var errPartialList = reason.Unavailable.Errorf("the sink did not list every open permit; try again")

// OpenAttempts returns this service's attempts whose permits are open under any epoch of a root.
// With an error, it returns those that it found.
func (g *Guard) OpenAttempts(ctx context.Context, root string) ([]Attempt, error) {
	return g.listAttempts(ctx, root, false)
}

// VoidableAttempts is OpenAttempts for every root, and has only those that a Resolver may decide.
func (g *Guard) VoidableAttempts(ctx context.Context) ([]Attempt, error) {
	return g.listAttempts(ctx, "", true)
}

func (g *Guard) listAttempts(ctx context.Context, root string, voidableOnly bool) (attempts []Attempt, err error) {
	list := func(ctx context.Context) error {
		permits, complete, err := g.list(ctx, &apiv1.ListPermitsRequest{Root: root, VoidableOnly: voidableOnly})
		attempts = nil
		for _, permit := range permits {
			attempt, err := attemptOf(permit)
			if err != nil {
				return err
			}
			attempts = append(attempts, attempt)
		}
		if err == nil && !complete {
			return errPartialList
		}
		return err
	}
	err = retry(ctx, list(ctx), list)
	return attempts, err
}

func attemptOf(permit *apiv1.Permit) (Attempt, error) {
	carrier, err := ident.ParseCarrier(permit.Carrier)
	listed, _ := traits.Listed(permit)
	return Attempt{
		ID: permit.AttemptId, Service: permit.Service, Carrier: carrier, Key: permit.Key,
		Operation: permit.Operation, PayloadDigest: permit.PayloadDigest, VoidScope: permit.VoidScope,
		ExternalRef: permit.ExternalRef, HolderState: permit.HolderState, Awaited: permit.Fenced,
		Suspended: permit.Suspended, KeyScope: scopeOfHolder(permit.Holder), permit: permit.Permit,
		holder: permit.Holder, Traits: listed, Quiet: isQuiet(permit),
		Root: ident.NewRoot(permit.Root, permit.Epoch),
	}, err
}

// isQuiet reports that the permit's holder has missed a heartbeat. Its first check is due only at the second beat.
func isQuiet(permit *apiv1.Permit) bool {
	return time.Duration(permit.SilenceMs)*time.Millisecond >= 2*heartbeatInterval+heartbeatInterval/3
}

// upstream returns where the attempt's request goes, as the sink will see it.
func (a *Attempt) upstream() traits.Upstream {
	if a.Traits.Adapter != 0 {
		return a.Traits.Upstream
	}
	_, upstream := traits.CutUpstream(a.VoidScope)
	return upstream
}
