package main

import (
	"errors"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/reason"
)

// staleCall is a call that got STALE_VIEW from a node which did not say that it had lost the control group.
type staleCall struct {
	interval
	key uint32
	err error
}

// blamesOnlyTheView is false for the one refusal of a replay that P2 allows, by a node that cannot reach the control
// group. It takes the node's word for that, since a crowded machine can part a node from that group with no fault.
func blamesOnlyTheView(err error) bool {
	return errors.Is(err, reason.StaleView) && !strings.Contains(err.Error(), "control group")
}

// judgeStaleCalls holds a route to P2's "a stale view does not stop a replay".
func (j *judgement) judgeStaleCalls(l *route, keys []keyStory) {
	for _, c := range l.stale {
		confirmed := keys[c.key].confirmed
		if c.from < confirmed {
			continue
		}
		// A node that has been paused or cut off since before the first answer has reached nobody, and cannot tell the
		// replay from a new key. A lease on each side allows for the time that it takes to notice.
		missedIt := func(o outage) bool {
			return o.service == l.service && o.from-lease < confirmed && o.from < c.to && c.from < o.to+lease
		}
		if slices.ContainsFunc(j.absences, missedIt) {
			j.count("replays that a node refused after it may have missed their first answer", 1)
			continue
		}
		j.flag(staleViewsStopNoReplay, "%s, key %d was confirmed at %s, and at %s got %v",
			l, c.key, clock(confirmed), clock(c.to), c.err)
	}
}
