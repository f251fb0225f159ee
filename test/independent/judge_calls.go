package main

import (
	"slices"

	"github.com/rootfence/rootfence/reason"
)

// judgeCall holds one answer to an agent against the upstream's record and the ledger.
func (j *adapterJudgement) judgeCall(r *request, c *agentCall, position int) {
	own := r.visitFrom(position)
	j.judgePassage(r, c, own)
	if c.broken {
		return
	}
	if first := r.findVisit(func(v *visit) bool { return v.call == position }); first != own {
		j.count(followedCount, 1)
	} else if own != nil && own.behaviour.name == redirected && !r.keyless && c.answer != own.text {
		own = nil // The next hop did not reach the upstream, so the agent has a refusal or a replay.
	}
	if c.receipt != "" && !slices.ContainsFunc(j.rowsOf[r], func(found row) bool {
		return found.Id == c.receipt && found.Outcome == c.outcome
	}) && c.outcome != failed && (!r.keyless || own != nil) {
		j.flag(confirmedIsInLedger, "%s got %+v, and its rows are %v", r, *c, j.rowsOf[r])
	}
	j.judgeReason(r, c, own)
	j.judgeRepeat(r, c, own)
	if own == nil || j.mayHaveLostAnswer(c, own) {
		return
	}
	// The end of the gateway's session with the server is no answer to the agent's call.
	if own.behaviour.name == lostSession && c.reason == reason.Unavailable {
		return
	}
	// A success that a voided attempt had only promised would be false.
	promised := own.behaviour.outcome == open && own.behaviour.status < 300 && isProxy(r.service)
	if promised && c.reason == reason.Unavailable && j.rows[own.attempt].Receipt == nil {
		return
	}
	if c.answer != own.text || isProxy(r.service) && (c.status != own.behaviour.status || c.reason != "") ||
		c.replayed {
		j.flag(agentsGetTheAnswer, "%s was answered %+v, and the agent got %+v", r, *own, *c)
	}
	if found := j.rows[own.attempt]; c.outcome == open && found.Receipt != nil && c.receipt != "" {
		j.flag(outcomesFollowTheTable, "%s is open and has a receipt: %+v", r, *c)
	}
}

// visitFrom returns a call's visit. If a proxy has followed its redirect, that is the one at the location.
func (r *request) visitFrom(call int) (found *visit) {
	for _, v := range r.visits {
		if v.call == call && (found == nil || found.behaviour.name == redirected && !r.keyless) {
			found = v
		}
	}
	return found
}

// judgePassage finds a call that was served when nothing should have been.
func (j *adapterJudgement) judgePassage(r *request, c *agentCall, own *visit) {
	oldToken := r.carrier.minted < j.rotation.useSent
	if oldToken && c.sent > j.rotation.retired && (own != nil || c.answer != "" || c.receipt != "") {
		j.flag(rotatedKeysEnd, "%s was served at %s, and its token was retired at %s",
			r, clock(c.sent), clock(j.rotation.retired))
	}
	if own != nil && c.sent > j.lastEnd(r.carrier) {
		j.flag(nothingAfterAcknowledgement, "%s was sent at %s, after its last root had ended, and passed",
			r, clock(c.sent))
	}
	for _, o := range j.outages {
		if own != nil && o.service == r.service && c.sent > o.from+lease && own.arrived < o.to {
			j.flag(noEffectWithoutView, "%s was sent at %s and passed, cut off since %s",
				r, clock(c.sent), clock(o.from))
		}
	}
}

// mayHaveLostAnswer reports whether the holder may not have had a whole answer to pass on.
func (j *adapterJudgement) mayHaveLostAnswer(c *agentCall, v *visit) bool {
	restarted := slices.ContainsFunc(j.restarts, func(at instant) bool { return at > c.sent && at < c.got })
	return restarted || v.hungUp || c.got-c.sent > instant(toolTimeout) ||
		v.behaviour.name == noAnswer || v.behaviour.name == voided.name
}

func (j *adapterJudgement) judgeReason(r *request, c *agentCall, own *visit) {
	acted := own != nil &&
		(own.landed != never || j.rows[own.attempt].Receipt != nil && own.behaviour.outcome != notProcessed)
	switch {
	case c.reason == "" || c.reason.Uncertain() || c.reason == reason.AnswerUnavailable:
	case c.reason.Temporary():
		if acted {
			j.flag(refusalsDidNothing, "%s got %s, and reached the upstream: %+v", r, c.reason, *own)
		}
		if own == nil && c.reason == reason.Unavailable {
			j.count(unavailableCount, 1)
		}
	case c.reason == reason.Revoked:
		j.judgeRefusal(r.String(), r.carrier, c.got)
		if acted || slices.ContainsFunc(r.visits, func(v *visit) bool { return v.landed != never }) {
			j.flag(revokedIsFinal, "%s was REVOKED at %s, and took effect", r, clock(c.got))
		}
	case c.reason == reason.Unauthenticated:
		if !j.rotation.mayRefuse(r.carrier.origin.firstSent, c.got) || acted {
			j.flag(rotatedKeysEnd, "the token of %s was refused at %s", r, clock(c.got))
		}
		j.count(retiredTokenCount, 1)
	default:
		j.flag(reasonsFit, "%s got %+v", r, *c)
	}
}

// judgeRepeat checks the column "the same key again".
func (j *adapterJudgement) judgeRepeat(r *request, c *agentCall, own *visit) {
	if own != nil {
		if own != r.visits[0] && r.visits[0].behaviour.outcome == notProcessed {
			j.count(ranAgainCount, 1)
		}
	} else if c.answer != "" {
		from := r.findVisit(func(v *visit) bool { return v.text == c.answer })
		switch {
		case from == nil || j.rows[from.attempt].GetOutcome() == notProcessed:
			j.flag(replaysGetFirstAnswer, "%s got an answer that is not its lasting one: %+v", r, *c)
		case c.outcome == open && !from.behaviour.started:
			j.flag(agentsGetTheAnswer, "%s may still land, and the same key got %+v", r, *c)
		default:
			j.count("replays of an answer that is "+from.behaviour.outcome, 1)
		}
	} else if c.reason == reason.InProgress {
		j.count(inProgressCount, 1)
	}
	for _, earlier := range r.calls {
		v := r.findVisit(func(v *visit) bool { return v.text == earlier.answer })
		if earlier.got > c.sent || earlier.receipt == "" || v == nil || v.behaviour.outcome == notProcessed {
			continue
		}
		// Where someone else settled first, the holder's answer was not kept.
		if found := j.rows[v.attempt]; found.Receipt == nil || found.standsOnAWord() || len(v.resolved) > 0 {
			continue
		}
		noAnswerYet := c.reason.Temporary() || c.reason == reason.OutcomeUnknown || c.reason == reason.Unauthenticated
		if c.reason == reason.AnswerUnavailable && c.receipt == earlier.receipt && j.mayBeArchived(r.carrier, c.got) {
			j.count(expiredAnswersCount, 1)
			continue
		}
		if !noAnswerYet && (c.answer != earlier.answer || c.status != earlier.status || c.receipt != earlier.receipt) {
			j.flag(replaysGetFirstAnswer, "%s got %+v, and later %+v", r, *earlier, *c)
		}
	}
}
