package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/reason"
)

// The vault is an external service that lives in this program, with its own
// holders, resolver and upstream. They keep the rules, and take every liberty that the rules leave.

// sink makes one attempt, at the leader or at any node.
func (s *story) sink() *client.Sink {
	options := client.Options{Once: true, Timeout: callTimeout}
	if s.random.oneIn(4) {
		options.Node = s.anyMember(vault)
	}
	return s.client.Sink(vault, options)
}

// hold is the life of one holder.
func (s *story) hold(ctx context.Context, l *route, key uint32) {
	h := &holder{route: l, key: key, closing: never, closed: never}
	digest := sha256.Sum256(appendPayload(nil, key, false))
	request := &apiv1.AdmitRequest{Token: l.carrier.token, Key: keyText(key), PayloadDigest: digest[:]}
	s.locked(func() {
		request.Holder = fmt.Sprintf("%s-h%d", s.name, len(s.holders))
		s.holders[request.Holder] = h
	})
	reply, err := s.admit(ctx, h, request)
	for !answerTo(err).isFinal() && s.random.oneIn(2) && sleep(ctx, s.random.upTo(100*time.Millisecond)) {
		reply, err = s.admit(ctx, h, request)
	}
	switch {
	case errors.Is(err, reason.OutcomeUnknown) && s.random.oneIn(2), reply.GetPermit() != "" && s.random.oneIn(15):
		s.giveUp(ctx, h, request)
	case reply.GetPermit() != "":
		s.use(ctx, h, reply)
	default:
		return
	}
	// A late copy of the first request must open nothing.
	if s.random.oneIn(4) {
		_, _ = s.admit(ctx, h, request)
	}
}

func (s *story) admit(ctx context.Context, h *holder, request *apiv1.AdmitRequest) (*apiv1.AdmitResponse, error) {
	c := call{sent: now(), key: h.key}
	reply, err := s.sink().Admit(ctx, request)
	c.got, c.answer = now(), answerTo(err)
	s.mu.Lock()
	defer s.mu.Unlock()
	switch r := reply.GetReceipt(); {
	case c.answer == gotBlamed:
		s.flag(reasonsFit, "admitting %s: %v", h.route, err)
	case err != nil:
		h.route.ended = h.route.ended || c.answer == gotRevoked
	case r == nil:
		c.answer = gotMaybe
		h.noteOpen(reply.AttemptId, c.sent)
	case r.Outcome == failed || slices.Contains(h.attempts, r.AttemptId):
		s.noteSettlement(h, r)
		return reply, nil
	default:
		c = c.with(r)
		c.answer = gotReplay
	}
	h.route.noteCall(c, err)
	return reply, err
}

func (h *holder) answer() []byte { return []byte(answerPrefix + keyText(h.key)) }

func (h *holder) noteOpen(attempt string, sent instant) {
	addOnce(&h.attempts, attempt)
	h.lastOpen = max(h.lastOpen, sent)
}

func (s *story) propose(h *holder, outcome string) {
	s.locked(func() {
		h.closing = min(h.closing, now())
		addOnce(&h.proposed, outcome)
	})
}

func (s *story) noteSettlement(h *holder, r *apiv1.Receipt) {
	h.settlements, h.closed = append(h.settlements, r), min(h.closed, now())
	if r.Outcome != failed {
		h.route.calls = append(h.route.calls, call{got: now(), key: h.key, answer: gotReplay}.with(r))
	} else if len(h.settlements) == 1 && !h.route.ended {
		h.route.again = append(h.route.again, h.key)
	}
}

func (s *story) giveUp(ctx context.Context, h *holder, admitted *apiv1.AdmitRequest) {
	request := &apiv1.AdmitRequest{Token: admitted.Token, Key: admitted.Key, PayloadDigest: admitted.PayloadDigest,
		Holder: admitted.Holder, GiveUp: true}
	s.propose(h, failed)
	s.count("holders that gave up", 1)
	s.persist(ctx, "giving up at "+h.route.String(), func() (bool, error) {
		_, err := s.admit(ctx, h, request)
		done := answerTo(err).isFinal() || errors.Is(err, reason.InProgress)
		if done {
			s.locked(func() { h.closed = min(h.closed, now()) })
		}
		return done, err
	})
}

// use checks the permit and acts. It may stall in between, die, or lose the result.
func (s *story) use(ctx context.Context, h *holder, permit *apiv1.AdmitResponse) {
	sent := now()
	checked, _ := s.sink().CheckPermit(ctx, &apiv1.CheckPermitRequest{Permit: permit.Permit})
	outcome := failed
	if checked.GetProceed() {
		s.locked(func() { h.noteOpen(permit.AttemptId, sent) })
		if s.random.oneIn(12) {
			sleep(ctx, s.random.upTo(2*time.Second))
		} else if s.random.oneIn(4) {
			// A fence that meets this permit is confirmed late, or just too late.
			sleep(ctx, s.random.upTo(300*time.Millisecond))
		}
		if !s.random.oneIn(12) && s.act(h, permit.AttemptId) {
			outcome = committed
		}
		if s.sloppy && s.random.oneIn(20) || h.route.carrier.origin.sloppy {
			outcome = unknown
		}
	}
	if !s.random.oneIn(60) {
		s.settle(ctx, h, permit.Permit, outcome)
	}
}

// act makes the effect real, unless a resolver has voided the attempt.
func (s *story) act(h *holder, attempt string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	h.acted = !h.void
	if h.acted {
		h.route.acts = append(h.route.acts, act{key: h.key, attempt: attempt, at: now()})
	}
	return h.acted
}

func (s *story) settle(ctx context.Context, h *holder, permit, outcome string) {
	s.propose(h, outcome)
	request := &apiv1.SettleRequest{Permit: permit, Outcome: outcome, UpstreamFinished: outcome == unknown}
	if outcome == committed {
		request.Result = h.answer()
	}
	s.insist(ctx, "settling at "+h.route.String(), func() error {
		reply, err := s.sink().Settle(ctx, request)
		if err == nil {
			s.locked(func() { s.noteSettlement(h, reply.Receipt) })
		}
		return err
	})
}

func (s *story) abandon(ctx context.Context, h *holder, permit string) {
	s.propose(h, abandoned)
	s.insist(ctx, "abandoning at "+h.route.String(), func() error {
		reply, err := s.client.AbandonPermits(ctx,
			&apiv1.AbandonPermitsRequest{Permits: []string{permit}, Note: revokeReason})
		if err != nil {
			return err
		}
		r := reply.Receipts[0]
		if len(r.Result) > 0 {
			s.flag(exportsAreCovered, "an operator was given the upstream's answer: %v", r)
		} else if r.Outcome == committed {
			// The holder was first. The rest of the receipt must be what it got.
			r.Result = h.answer()
		}
		s.locked(func() { s.noteSettlement(h, r) })
		return nil
	})
}

// resolve ends the permits of a root that are due, one page of them.
func (s *story) resolve(ctx context.Context, e *epoch) {
	sent := now()
	page, _ := s.sink().ListPermits(ctx, &apiv1.ListPermitsRequest{Root: e.root, DueOnly: true})
	for _, permit := range page.GetPermits() {
		var h *holder
		outcome, abandon := failed, s.impatient && s.random.oneIn(2)
		s.locked(func() {
			h = s.holders[permit.Holder]
			if h == nil {
				return
			}
			h.noteOpen(permit.AttemptId, sent)
			h.void = h.void || !abandon
			if h.acted {
				outcome = committed
			}
		})
		switch {
		case h == nil:
			s.flag(oneAttemptForEachHolder, "no holder asked for %v", permit)
		case abandon:
			s.abandon(ctx, h, permit.Permit)
		default:
			s.settle(ctx, h, permit.Permit, outcome)
		}
	}
}
