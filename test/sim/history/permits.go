package history

import (
	"errors"
	"slices"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/reason"
)

// permitID is unique because a carrier's attempts at one service all meet in one partition.
type permitID struct {
	carrier *Carrier
	service string
	attempt uint64
}

// Holder is one try at an external effect. It is also the upstream's record of that attempt.
type Holder struct {
	Effect        *Effect
	Name, Payload string
	// Voidable says that the upstream will refuse the attempt once a resolver has voided it.
	Voidable bool
	// VoidScope names its upstream, if that is not the one that the declarations are about.
	VoidScope string

	firstSent moment
	// possible counts its admits that were not refused.
	possible int
	permit   uint64
	// closed is when a client heard that it has no open permit, and never will.
	closed moment
	// claimed has the outcomes that anyone asked to settle it with.
	claimed       [ident.Open + 1]bool
	settlement    *Receipt
	acted, voided bool
	// exported says that the ledger has its row, if that is a not processed one.
	exported bool
}

// Holder names a new holder.
func (h *History) Holder(e *Effect, name, payload string) *Holder {
	e.use(payload)
	h.holders[name] = &Holder{Effect: e, Name: name, Payload: payload}
	h.tries = append(h.tries, h.holders[name])
	return h.holders[name]
}

// Permit returns its attempt, or 0.
func (holder *Holder) Permit() uint64 { return holder.permit }

// Closed reports that it has been told that it has no open permit, and never will.
func (holder *Holder) Closed() bool { return holder.closed.seen }

// Admit records a request for a permit.
func (h *History) Admit(holder *Holder) func(Answer) {
	sent := h.now()
	holder.firstSent.mark(sent)
	holder.possible++
	return func(a Answer) {
		if didNothing(a.Err) {
			holder.possible--
		}
		if a.Permit != 0 {
			h.open(holder, a.Permit, sent)
		}
		if r := a.Receipt; r != nil && r.Outcome == ident.NotProcessed && r.Attempt != holder.permit {
			Violate(Progress, "%s was not processed in attempt %d, and may not run again", holder.Effect, r.Attempt)
		}
		h.answered(holder.Effect, holder.Payload, a)
	}
}

// open records that a request that left at that time found the holder's permit open.
func (h *History) open(holder *Holder, attempt uint64, sent time.Duration) {
	e := holder.Effect
	id := permitID{e.Carrier, e.Service, attempt}
	switch other := h.permits[id]; {
	case other != nil && other != holder, holder.permit != 0 && holder.permit != attempt:
		Violate(P7, "%s: attempt %d and holder %s do not belong to each other alone", e, attempt, holder.Name)
	case holder.possible == 0:
		Violate(Truthful, "%s: %s has a permit, and was told that it got none", e, holder.Name)
	case holder.closed.before(sent):
		Violate(P3, "%s: the permit of %s is open after it was settled or given up", e, holder.Name)
	case e.Carrier.revokedAt[e.Service].before(holder.firstSent.at):
		Violate(Final, "%s got a permit after its carrier was answered REVOKED there", e)
	}
	h.permits[id], holder.permit = holder, attempt
}

// GiveUp records a request that the holder never get a permit.
func (h *History) GiveUp(holder *Holder) func(Answer) {
	holder.claimed[ident.Failed] = true
	return func(a Answer) {
		if a.Permit != 0 {
			Violate(Truthful, "%s: %s gave up, and got a permit", holder.Effect, holder.Name)
		}
		if a.Err == nil || errors.Is(a.Err, reason.Revoked) || errors.Is(a.Err, reason.InProgress) ||
			errors.Is(a.Err, reason.KeyReused) {
			holder.closed.mark(h.now())
		}
		h.answered(holder.Effect, holder.Payload, a)
	}
}

// Settle records a request to settle the holder's permit.
func (h *History) Settle(holder *Holder, outcome ident.Outcome) func(Answer) {
	holder.claimed[outcome] = true
	// Once a holder has stopped, the declared time may end its attempt.
	holder.claimed[ident.Unknown] = holder.claimed[ident.Unknown] || outcome == ident.Open
	return func(a Answer) {
		switch r := a.Receipt; {
		case r == nil, r.Outcome == ident.Open && outcome == ident.Open:
		case r.Attempt != holder.permit || !holder.claimed[r.Outcome] || a.First && r.Outcome != outcome:
			Violate(Truthful,
				"%s: attempt %d got the receipt %+v, which nobody asked for", holder.Effect, holder.permit, r)
		case holder.settlement != nil && *holder.settlement != *r && !h.answerExpired(*holder.settlement, *r):
			Violate(P7, "%s: attempt %d settled as %+v and as %+v", holder.Effect, holder.permit, holder.settlement, r)
		default:
			holder.settlement = r
			holder.closed.mark(h.now())
		}
		h.answered(holder.Effect, holder.Payload, a)
	}
}

// Listed records a permit in a list that was asked for at that time, and returns its holder and attempt.
func (h *History) Listed(permit *apiv1.Permit, sent time.Duration) (*Holder, uint64) {
	holder, root := h.holders[permit.Holder], h.roots[ident.NewRoot(permit.Root, permit.Epoch)]
	_, attempt, err := ident.ParseAcceptanceID(permit.AttemptId)
	switch {
	case err != nil || holder == nil || root == nil:
		Violate(Truthful, "nobody asked for the permit %v", permit)
	case slices.ContainsFunc(holder.Effect.Carrier.cutsUnder(root), func(r *Root) bool { return r.ended.before(sent) }):
		Violate(P5, "the revoke of %s has ended, and %s still has an open permit under it", root, holder.Effect)
	}
	h.open(holder, attempt, sent)
	return holder, attempt
}

// Act is the holder's call arriving at the upstream. It reports false if the attempt was voided.
func (h *History) Act(holder *Holder) bool {
	if holder.settlement != nil && holder.settlement.Outcome == ident.Failed && !holder.voided {
		Violate(Truthful, "%s: %s acted after its attempt was settled as failed", holder.Effect, holder.Name)
	}
	if !holder.voided {
		holder.acted = true
		h.happened(holder.Effect, &deed{at: h.now(), payload: holder.Payload, holder: holder})
	}
	return holder.acted
}

// FindOrVoid is a resolver's one atomic step at the upstream.
func (holder *Holder) FindOrVoid() ident.Outcome {
	if holder.acted {
		return ident.Committed
	}
	holder.voided = holder.Voidable
	return ident.Failed
}
