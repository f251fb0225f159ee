package httpguard

import (
	"context"
	"regexp"
	"slices"

	"github.com/rootfence/rootfence/guard"
	"github.com/rootfence/rootfence/guard/internal/spool"
)

var (
	namesKey = regexp.MustCompile(`(?i)idempoten`)
	// echoesHeaders finds an answer that names the key only because it quotes every header of the request.
	echoesHeaders = regexp.MustCompile(`(?i)rootfence[_-]attempt`)
)

// kindOfConflict tells the 409 for a key whose first request still runs from one about the API's data, a refusal.
// An API need not say which it means. But a request that still runs has an open permit, which the sink knows of.
func (x *exchange) kindOfConflict(ctx context.Context, attempt guard.Attempt) guard.Kind {
	if x.answer.asksForRetry() {
		return guard.SendAgain
	}
	open, err := x.guard.OpenAttempts(ctx, attempt.Carrier.Birth.Name())
	sharesKey := func(other guard.Attempt) bool {
		return other.ID != attempt.ID && other.Key == attempt.Key && other.UpstreamKey() == attempt.UpstreamKey()
	}
	switch {
	case slices.ContainsFunc(open, sharesKey):
		return guard.SendAgain
	case err != nil:
		return guard.NoAnswer
	}
	return guard.Refusal
}

func (a *answer) asksForRetry() bool {
	body := a.body.Head()
	body = body[:min(len(body), spool.Small)]
	return a.header.Get("Retry-After") != "" || a.header.Get("Stripe-Should-Retry") == "true" ||
		namesKey.Match(body) && !echoesHeaders.Match(body)
}
