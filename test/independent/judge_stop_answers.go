package main

import (
	"fmt"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/reason"
)

// stopAnswer is a final answer to RevokeCarrier: a success, FORCED or REVOKED.
type stopAnswer struct {
	named  *carrier
	got    instant
	said   reason.Reason
	states []*apiv1.Revocation
}

// String has all that a repeated call must leave as it was.
func (a stopAnswer) String() string {
	var names []string
	for _, state := range a.states {
		names = append(names, fmt.Sprintf("%s/%d at stage %d", state.Root, state.Epoch, stageOf(state)))
	}
	slices.Sort(names)
	return fmt.Sprintf("%q with %q", string(a.said), names)
}

// revocationOf returns the epoch or the stop that an answer shows, or nil.
func (h *history) revocationOf(state *apiv1.Revocation) *epoch {
	for _, e := range h.certified() {
		if e.root == state.Root && e.number == state.Epoch {
			return e
		}
	}
	return nil
}

func (j *judgement) judgeStopAnswers() {
	firsts := map[*carrier]stopAnswer{}
	for _, a := range j.stopAnswers {
		if first, repeated := firsts[a.named]; !repeated {
			firsts[a.named] = a
		} else if j.count(repeatedStopsCount, 1); first.String() != a.String() {
			j.flag(j.checkBrokenBy(first, a), "stopping %s gave %s at %s, and %s at %s",
				a.named.id, first, clock(first.got), a, clock(a.got))
		}
		if a.said != reason.Revoked {
			j.judgeStopAnswer(a)
		} else if len(j.sealsOf(a.named)) == 0 {
			j.flag(stopAnswersAreWhole, "stopping %s gave REVOKED, and no seal has taken it", a.named.id)
		}
	}
}

// checkBrokenBy takes two answers that differ. One way to differ has a check of its own: in a cluster with an archive,
// the revoke of a root that the carrier was rebound to stands in the place of the stop under that root.
func (j *judgement) checkBrokenBy(first, later stopAnswer) check {
	if !j.archived || first.said != later.said || len(first.states) != len(later.states) {
		return stopsKeepTheirAnswer
	}
	for _, state := range first.states {
		if !slices.ContainsFunc(later.states, func(other *apiv1.Revocation) bool {
			a, b := j.revocationOf(state), j.revocationOf(other)
			return a != nil && b != nil && stageOf(state) == stageOf(other) &&
				(a == b || a.whole() != first.named.birth && (a.stop.under == b || b.stop.under == a))
		}) {
			return stopsKeepTheirAnswer
		}
	}
	return stopsOutlastOtherRoots
}

func (j *judgement) judgeStopAnswer(a stopAnswer) {
	var covered []*epoch
	var fits reason.Reason
	for _, state := range a.states {
		e, stage := j.revocationOf(state), stageOf(state)
		if e == nil || stage < stageAcknowledged || !a.named.mayBeUnder(e.whole()) ||
			e.isStop() && !e.stop.takes(a.named) {
			j.flag(stopAnswersAreWhole, "stopping %s gave %s, and %s has not ended it", a.named.id, a, state.Root)
			continue
		}
		covered = append(covered, e.whole())
		if stage == stageForced {
			fits = reason.Forced
		}
	}
	if a.said != fits {
		j.flag(stopAnswersAreWhole, "stopping %s gave %s", a.named.id, a)
	}
	for _, root := range append([]*epoch{a.named.birth}, a.named.holds...) {
		if !slices.Contains(covered, root) {
			j.flag(stopAnswersAreWhole, "stopping %s gave %s, which leaves out its root %s", a.named.id, a, root)
		}
	}
}
