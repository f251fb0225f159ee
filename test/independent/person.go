package main

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/reason"
)

// The person asks the upstream before each settlement or amendment, and so says only what is true.

// settleDue settles those permits of a root that the manual leaves to a person.
func (s *adapterStory) settleDue(ctx context.Context, e *epoch) {
	page := &apiv1.ListPermitsResponse{}
	if s.askWithKey(ctx, s.personsKey, "ListPermits", &apiv1.ListPermitsRequest{Root: e.root, DueOnly: true},
		page) != nil {
		return
	}
	// The guide has a carrier's calls settled before its holds.
	var calls, holds sync.WaitGroup
	for _, permit := range slices.DeleteFunc(slices.Clone(page.Permits), isHold) {
		if outcome := s.findOut(permit); outcome != "" {
			calls.Go(func() { s.settleOnWord(ctx, permit, outcome) })
		}
	}
	calls.Wait()
	for _, permit := range page.Permits {
		if !isHold(permit) {
			continue
		}
		if outcome := s.findOut(permit); outcome != "" {
			holds.Go(func() { s.settleHold(ctx, permit, outcome) })
		}
	}
	holds.Wait()
}

// findOut returns the outcome to settle with, or "" to leave the permit alone.
func (s *adapterStory) findOut(p *apiv1.Permit) (outcome string) {
	u := s.upstream
	if p.Service == jobs {
		return s.stopJob(p)
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	v := u.visits[p.AttemptId]
	switch {
	case p.Service == depot:
		return ""
	// Only a node that comes back with its disk proves its last process dead.
	case p.Service == bank && (p.HolderState != "silent" || s.tierOf[bank].damaged.Load() < s.began):
		return ""
	case v != nil && v.behaviour.name == startsTask && p.ExternalRef != "" && !u.void[p.AttemptId]:
		return ""
	case p.HolderState == "alive":
		// This is true once it is void, and must be refused all the same.
		if p.Service == shop && v != nil && v.answered == never && !u.findOrVoid(p.AttemptId) {
			return failed
		}
		return ""
	}
	outcome = failed
	if u.findOrVoid(p.AttemptId) {
		outcome = committed
	}
	if s.random.oneIn(4) {
		return unknown
	}
	return outcome
}

// stopJob voids a whole job, since a worker does not know its attempt's id.
func (s *adapterStory) stopJob(p *apiv1.Permit) string {
	var job *carrier
	s.locked(func() { job = s.carrier(p.Carrier) })
	if job == nil || p.Voidable || p.HolderState == "alive" {
		return ""
	}
	s.upstream.locked(func() { s.upstream.void[job.origin.name] = true })
	return unknown
}

func (s *adapterStory) settleOnWord(ctx context.Context, p *apiv1.Permit, outcome string) (waitsForACall bool) {
	var said *settlement
	s.locked(func() {
		said = s.settlements[p.AttemptId]
		if said == nil {
			said = &settlement{sent: now(), got: never}
			s.settlements[p.AttemptId] = said
		}
		addOnce(&said.proposed, outcome)
	})
	request := &apiv1.SettlePermitRequest{
		Permit: p.Permit, Outcome: outcome, Note: noteFor(p.AttemptId), UpstreamFinished: outcome == unknown,
	}
	s.insist(ctx, "settling "+p.AttemptId, func() error {
		receipt := &apiv1.Receipt{}
		err := s.askWithKey(ctx, s.personsKey, "SettlePermit", request, receipt)
		if err == nil {
			s.locked(func() { said.receipt, said.got = receipt, min(said.got, now()) })
		} else if isHold(p) && isRefusedForACall(err) {
			waitsForACall = true
			return nil
		} else if outcome == failed && errors.Is(err, reason.Invalid) {
			s.count(aliveRefusalCount, 1)
			return nil
		}
		return err
	})
	return waitsForACall
}

// amendEarly amends an answer's row at once, which is usually before its root is revoked.
func (s *adapterStory) amendEarly(ctx context.Context, r *request, c *agentCall) {
	row := &apiv1.Receipt{Id: c.receipt, Service: r.service, Carrier: r.carrier.id, Key: r.id}
	s.upstream.locked(func() {
		if at := slices.IndexFunc(r.visits, func(v *visit) bool { return v.text == c.answer }); at >= 0 {
			row.AttemptId = r.visits[at].attempt
		}
	})
	if row.AttemptId != "" {
		s.amend(ctx, row)
	}
}

// amendLate amends all the unknown rows of a few carriers, with a certificate after each carrier.
func (s *adapterStory) amendLate(ctx context.Context, e *epoch) {
	s.exportLedger(ctx, e)
	doubts := slices.DeleteFunc(slices.Clone(e.ledger), func(r *apiv1.Receipt) bool {
		return r.Outcome != unknown || r.Service == jobs
	})
	for range min(2, len(doubts)) {
		var amending sync.WaitGroup
		chosen := pick(s.random, doubts).Carrier
		for _, row := range doubts {
			if row.Carrier == chosen {
				amending.Go(func() { s.amend(ctx, row) })
			}
		}
		amending.Wait()
		s.finalCertificate(ctx, e)
	}
}

func (s *adapterStory) amend(ctx context.Context, row *apiv1.Receipt) {
	a := amendment{row.Id, row.Service, row.Carrier, row.AttemptId, failed, person, noteFor(row.AttemptId)}
	s.upstream.locked(func() {
		if s.upstream.findOrVoid(row.AttemptId) {
			a.Outcome = committed
		}
	})
	s.locked(func() { s.amendments[row.AttemptId] = a })
	request := &apiv1.AmendOutcomeRequest{
		Service: row.Service, Carrier: row.Carrier, Key: row.Key, Outcome: a.Outcome, Note: a.Note,
	}
	s.insist(ctx, "amending "+row.Id, func() error {
		receipt := &apiv1.Receipt{}
		err := s.askWithKey(ctx, s.personsKey, "AmendOutcome", request, receipt)
		if err == nil && (receipt.Amends != row.Id || receipt.Outcome != a.Outcome) {
			s.flag(amendmentsFollow, "amending %s as %s gave %v", row.Id, a.Outcome, receipt)
		}
		return err
	})
}
