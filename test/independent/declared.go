package main

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"
)

// moveDepot gives depot one new upstream after another, each with a resolver of its own.
func (a *adapters) moveDepot(ctx context.Context, s *site) {
	const moves = 4
	random := newDice(s.seed, 1<<38)
	for place := 1; place <= moves && s.rest(25*time.Second, random); place++ {
		url := fmt.Sprintf("http://%s/at/%d", a.frontAddress, place)
		s.persist(ctx, "moving "+depot, func() (bool, error) {
			_, err := s.command(ctx, "service", "set", depot, "--upstream", url, "--resolver", url+"/resolve")
			return err == nil, err
		})
		a.upstream.locked(func() { a.upstream.newest = place })
		s.count("changes of an upstream", 1)
	}
}

// judgePlace holds an attempt against the upstream that it came to.
func (j *adapterJudgement) judgePlace(r *request, v *visit) {
	if slices.ContainsFunc(v.askedAt, func(place string) bool { return place != v.place }) {
		j.flag(permitsKeepTheirUpstream, "%s came to the upstream %q, and the resolvers of %q were asked",
			r, v.place, v.askedAt)
	}
	if found := j.rows[v.attempt]; v.place != "" && found.GetDeclaration() != "" {
		j.flag(permitsKeepTheirUpstream, "%s came to the upstream %q, and has the row %v", r, v.place, found.Receipt)
	}
	if v.askedLate && r.service == depot {
		j.count(formerCount, 1)
	}
}

// judgeHarmless takes a request that is declared to have no effects. A fence may file it before it is even sent.
func (j *adapterJudgement) judgeHarmless(r *request) {
	for _, found := range j.rowsOf[r] {
		if found.SettledBy == "" && (found.Outcome != read || found.Declaration != declaredChat) {
			j.flag(harmlessCallsEnd, "%s has the row %v", r, found.Receipt)
		}
	}
	for i, v := range r.visits {
		found := j.rows[v.attempt]
		switch {
		case found.Receipt == nil && j.settlements[v.attempt] == nil:
			j.flag(upstreamMatchesLedger, "%s reached the upstream, and has no row: %+v", r, *v)
		case v.answered == never:
			j.flag(harmlessCallsEnd, "%s still runs, and its roots ended at %s", r, clock(j.lastEnd(r.carrier)))
		case r.behaviour.name == endless && found.Receipt != nil && v.answered > found.under.cutSent:
			j.count(cancelledCount, 1)
		case i > 0 && r.behaviour.status != http.StatusOK:
			j.count(freedCount, 1)
		}
		j.count(resultCount(r.service, r.behaviour), 1)
	}
	for position, c := range r.calls {
		j.judgeHarmlessCall(r, c, r.visitFrom(position))
	}
}

func (j *adapterJudgement) judgeHarmlessCall(r *request, c *agentCall, own *visit) {
	j.judgePassage(r, c, own)
	if c.broken {
		return
	}
	// Such a call may be cancelled at its upstream, and then has a row and a refusal.
	j.judgeReason(r, c, nil)
	if c.replayed && c.status != http.StatusOK && c.reason == "" {
		j.flag(harmlessCallsEnd, "%s had failed, and the same key got %+v", r, *c)
	}
	kept := func(earlier *agentCall) bool {
		return earlier.got < c.sent && earlier.got < r.carrier.birth.cutSent && !earlier.broken &&
			earlier.status == http.StatusOK && earlier.receipt != "" &&
			!slices.ContainsFunc(j.rowsOf[r], func(found row) bool { return found.SettledBy != "" }) &&
			earlier.got-earlier.sent < instant(finishedWithin)
	}
	if own != nil && slices.ContainsFunc(r.calls, kept) {
		j.flag(replaysGetFirstAnswer, "%s had its answer, and reached the upstream again: %+v", r, *own)
	}
}
