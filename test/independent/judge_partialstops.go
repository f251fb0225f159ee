package main

import "slices"

// A partial stop's certificate says with one of these how the cut has ended that took the other descendants.
const (
	restElsewhere = "elsewhere"
	restForced    = "forced"
)

// isPartial is false for a root and for a seal, whatever their certificates say.
func (e *epoch) isPartial() bool {
	return e.stop.named != nil && e.final() != nil && e.final().Stop.Rest != ""
}

// leavesOut reports that a partial stop has left the carrier to another cut. It must list the named one.
func (e *epoch) leavesOut(c *carrier) bool {
	return e.isPartial() && c != e.stop.named && e.stop.takes(c) && !e.mayList(c.id)
}

// cutOfTheRest returns the first whole stop that takes a partial stop's carrier, or else the epoch.
func (h *history) cutOfTheRest(e *epoch) *epoch {
	other := e.stop.under
	for _, s := range h.stops {
		if s.stop.under == e.stop.under && s.stop.takes(e.stop.named) && !s.isPartial() && s.cutSent < other.cutSent {
			other = s
		}
	}
	return other
}

// restOf returns what a stop must say of the descendants that it may lack. It has no right to be partial if the other
// cut had not begun when it ended, or was over before it began.
func (j *judgement) restOf(e *epoch) string {
	if !e.isPartial() {
		return ""
	}
	switch other := j.cutOfTheRest(e); {
	case other.final() == nil || other.cutSent > j.ends[e] || j.ends[other] < e.cutSent:
		return ""
	case other.final().Forced:
		return restForced
	}
	return restElsewhere
}

// judgePartialStop holds the promise of a stop against the descendants that its certificate lacks.
func (j *judgement) judgePartialStop(e *epoch) {
	end, other := j.ends[e], j.cutOfTheRest(e)
	// Its certificate tells how the other cut has ended. That one may be seen to end later, but not to be pending.
	if slices.ContainsFunc(other.sightings, func(s sighting) bool {
		return s.sent > end && s.stage < stageAcknowledged
	}) {
		j.flag(acknowledgementWaits, "%s ended at %s, before %s, which has its other descendants", e, clock(end), other)
	}
	for _, c := range j.carriers {
		if !e.leavesOut(c) {
			continue
		}
		if sent := c.origin.firstSent; c.birth == e.stop.under && sent != never && sent > end {
			j.flag(nothingAfterAcknowledgement, "%s ended at %s, and its descendant %s was first asked for at %s",
				e, clock(end), c.id, clock(sent))
		}
		for _, to := range c.holds {
			if sent := c.mayHold.of(to); sent > end && (to == e.stop.under || !j.mayRunElsewhere(c, to, sent)) {
				j.flag(revokedIsFinal, "%s ended at %s, and the rebind of its descendant %s to %s was first sent at %s",
					e, clock(end), c.id, to, clock(sent))
			}
		}
	}
}

// mayRunElsewhere reports whether an epoch other than that one may still have held the carrier at that time.
func (j *judgement) mayRunElsewhere(c *carrier, than *epoch, at instant) bool {
	return slices.ContainsFunc(j.epochs, func(e *epoch) bool {
		return e != than && c.mayBeUnder(e) && j.endFor(c, e) >= at
	})
}
