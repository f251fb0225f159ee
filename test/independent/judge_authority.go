package main

import "slices"

func (j *judgement) judgeSightings(e *epoch) {
	for _, s := range e.sightings {
		if s.stage != stageLive && s.got < e.cutSent {
			j.flag(revokesHitTheirSet, "%s was cut at %s, and no revoke could have done it before %s",
				e, clock(s.got), clock(e.cutSent))
		}
		for _, later := range e.sightings {
			if later.sent > s.got && later.stage < s.stage ||
				s.stage == stageAcknowledged && later.stage == stageForced {
				j.flag(revocationsOnlyAdvance, "%s was at stage %d at %s, and at stage %d after %s",
					e, s.stage, clock(s.got), later.stage, clock(later.sent))
			}
		}
	}
	for _, o := range j.outages {
		reaches := func(c *carrier) bool {
			return e.mustList(c) && c.route(o.service) != nil
		}
		if e.cutSent > o.from && e.cutSent < o.to && slices.ContainsFunc(j.carriers, reaches) {
			j.count("revokes begun while a service that they reach was cut off", 1)
			if j.ends[e] < o.to {
				j.flag(acknowledgementWaits, "%s ended at %s, with %s cut off from %s to %s",
					e, clock(j.ends[e]), o.service, clock(o.from), clock(o.to))
			}
		}
	}
}

func (j *judgement) judgeRebinds(c *carrier) {
	for _, to := range c.holds {
		if at := c.refused.of(to); at != never {
			j.flag(revokedIsFinal, "the rebind of %s to %s was REVOKED at %s, and also succeeded", c.id, to, clock(at))
		}
		if sent := c.mayHold.of(to); sent > j.ends[to] {
			j.flag(onlyHoldersAuthorize,
				"the rebind of %s to %s, which had ended at %s, was first sent at %s and succeeded",
				c.id, to, clock(j.ends[to]), clock(sent))
		}
	}
	for to, at := range c.refused {
		if at < to.cutSent {
			j.judgeRefusal(c.id+", rebinding to the live "+to.String()+",", c, at)
		}
	}
}

func (j *judgement) judgeSpawn(s *spawn) {
	if s.parent == nil {
		j.judgeRefusalUnder("the spawn of "+s.name, nil, s.under, s.revokedAt)
	} else {
		j.judgeRefusal(s.parent.id+", spawning "+s.name+",", s.parent, s.revokedAt)
	}
	if len(s.ids) == 0 {
		return
	}
	if len(s.ids) > 1 {
		j.flag(spawnsMakeNoTwins, "the name %s gave %v", s.name, s.ids)
	}
	child := j.carrier(s.ids[0])
	if s.revokedAt != never && !j.mayRunOn(child, s.revokedAt) {
		j.flag(revokedIsFinal, "the spawn of %s was REVOKED at %s, and gave %v", s.name, clock(s.revokedAt), s.ids)
	}
	if child == nil || s.parent == nil && child.birth != s.under ||
		s.parent != nil && !s.parent.mayBeUnder(child.birth) {
		j.flag(onlyHoldersAuthorize, "%s was born under an epoch that does not hold its parent", s.ids[0])
		return
	}
	j.judgeTokensGiven(s, child)
	if s.parent != nil {
		j.lastActive[s.parent] = max(j.lastActive[s.parent], s.firstSent)
		if child.birth != s.parent.birth {
			j.count("children of rebound parents", 1)
		}
	}
}

// mayRunOn reports whether a child may have been rebound by then. A revoked parent gets REVOKED for no other child.
func (j *judgement) mayRunOn(child *carrier, at instant) bool {
	return child != nil && slices.ContainsFunc(j.epochs, func(e *epoch) bool {
		return e != child.birth && child.mayBeUnder(e) && child.mayHold.of(e) < at
	})
}

// judgeTokensGiven finds a parent whose roots had all ended, and which got the token of a child that ran on.
func (j *judgement) judgeTokensGiven(s *spawn, child *carrier) {
	parentEnded := j.ends[s.under]
	if s.parent != nil {
		parentEnded = j.lastEnd(s.parent)
	}
	for _, call := range s.given {
		for e, since := range child.heldSince {
			if parentEnded < call.from && since < call.from && call.to < j.cutFor(child, e) {
				j.flag(onlyHoldersAuthorize, "a revoked parent got the token of %s at %s, while %s held it",
					child.id, clock(call.to), e)
			}
		}
	}
	if s.revokedAt != never {
		j.count(reboundChildCount, 1)
	}
}

// lastEnd returns when every epoch that may have held the carrier had ended.
func (j *judgement) lastEnd(c *carrier) (last instant) {
	for _, e := range j.epochs {
		if c.mayBeUnder(e) {
			last = max(last, j.endFor(c, e))
		}
	}
	return last
}

func (j *judgement) judgeHolders() {
	owners := map[string]string{}
	for nonce, h := range j.holders {
		for _, attempt := range h.attempts {
			if len(h.attempts) > 1 || owners[attempt] != "" {
				j.flag(oneAttemptForEachHolder, "holder %s of %s got %v; other holder: %q",
					nonce, h.route, h.attempts, owners[attempt])
			}
			owners[attempt] = nonce
		}
		if h.lastOpen > h.closed {
			j.flag(settlementsAreFinal, "holder %s of %s was done at %s, and had a permit after %s",
				nonce, h.route, clock(h.closed), clock(h.lastOpen))
		}
		if len(h.attempts) > 0 && h.closing == never {
			j.flag(acknowledgementWaits, "every revoke ended, and nobody settled attempt %s of %s",
				h.attempts[0], h.route)
		}
		j.judgeSettlements(h)
	}
}

func (j *judgement) judgeSettlements(h *holder) {
	if len(h.settlements) == 0 {
		return
	}
	first := h.settlements[0]
	j.count("permits settled as "+first.Outcome, 1)
	for _, r := range h.settlements {
		// The calls of its key show whether the upstream's answer was kept.
		if fingerprint(r)>>32 != fingerprint(first)>>32 || !slices.Contains(h.proposed, r.Outcome) {
			j.flag(settlementsAreFinal, "%s asked for %v, and got %v and %v", h.route, h.proposed, first, r)
		}
	}
	if e := j.epoch(first.Root, first.Epoch); e != nil && len(h.attempts) > 0 {
		if end := j.endFor(h.route.carrier, e); end < h.closing {
			j.flag(acknowledgementWaits, "%s ended at %s, and attempt %s was open until %s",
				e, clock(end), first.AttemptId, clock(h.closing))
		}
		if e.cutSent < h.closing {
			j.count("permits that were open after their revoke began", 1)
		}
	}
}
