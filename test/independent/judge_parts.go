package main

import "slices"

// The stop of a carrier that has had several roots has a part under each, and no part may pass for the whole.

// cleanVerdict is that of a final certificate with no indeterminate carrier.
func (s *statement) cleanVerdict() string {
	if s.Stop.Part {
		return "part"
	}
	return "quiescent"
}

// sureRoots returns the roots that the carrier is known to have had.
func (c *carrier) sureRoots() []*epoch { return append([]*epoch{c.birth}, c.holds...) }

// isPart says what a stop's final certificate must say. After a rebind whose answer was lost, either may be true.
func (j *judgement) isPart(e *epoch) bool {
	isOther := func(root *epoch) bool { return root != e.stop.under }
	return slices.ContainsFunc(e.stop.named.sureRoots(), isOther) ||
		e.final().Stop.Part && slices.ContainsFunc(j.epochs, func(root *epoch) bool {
			return isOther(root) && e.stop.named.mayBeUnder(root)
		})
}

// wholeAcknowledged returns when anything first called the stop acknowledged or quiescent.
func (e *epoch) wholeAcknowledged() instant {
	first := never
	for _, s := range e.wholeSightings {
		if s.stage == stageAcknowledged {
			first = min(first, s.got)
		}
	}
	for _, s := range e.certificates {
		if s.Verdict == "quiescent" {
			first = min(first, s.got)
		}
	}
	return first
}

// wholeEndFor returns when the carrier was first told, by a stop under any root, that it has ended under this one.
func (j *judgement) wholeEndFor(c *carrier, root *epoch) instant {
	first := never
	for _, s := range j.stops {
		if s.stop.under != root && s.stop.takes(c) && slices.Contains(s.stop.named.sureRoots(), root) {
			first = min(first, s.wholeAcknowledged())
		}
	}
	return first
}

// judgeWholeStop requires that once a stop is acknowledged, neither it nor another part is seen to be anything else.
func (j *judgement) judgeWholeStop(e *epoch) {
	since := e.wholeAcknowledged()
	if since == never {
		return
	}
	for _, part := range j.stops {
		if part.stop.named != e.stop.named {
			continue
		}
		for _, s := range slices.Concat(part.sightings, part.wholeSightings) {
			if s.stage == stageForced || s.stage < stageAcknowledged && s.sent > since {
				j.flag(partsPassForNoWhole, "%s was acknowledged at %s, and its part %s was at stage %d after %s",
					e, clock(since), part, s.stage, clock(s.sent))
			}
		}
	}
}
