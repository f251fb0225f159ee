package history

import (
	"slices"
	"time"
)

// suspensions is what clients know of one root's.
type suspensions struct {
	asked bool
	// acknowledged has when each was, and resumed when a client first asked to end each, by number.
	acknowledged, resumed map[uint32]time.Duration
}

// heldAt reports that a suspension had been acknowledged by then, and nobody had asked to end it or a later one.
func (s *suspensions) heldAt(t time.Duration) bool {
	ended := uint32(0)
	for number, at := range s.resumed {
		if at <= t {
			ended = max(ended, number)
		}
	}
	for number, at := range s.acknowledged {
		if at < t && number > ended {
			return true
		}
	}
	return false
}

func markFirst(moments *map[uint32]time.Duration, number uint32, now time.Duration) {
	if *moments == nil {
		*moments = map[uint32]time.Duration{}
	}
	if _, seen := (*moments)[number]; !seen {
		(*moments)[number] = now
	}
}

// Suspend records a request to suspend a root. Call its answer once the suspension with that number has taken hold.
func (h *History) Suspend(root *Root) func(number uint32) {
	root.suspensions.asked = true
	return func(number uint32) { markFirst(&root.suspensions.acknowledged, number, h.now()) }
}

// Resume records a request to end one of a root's suspensions.
func (h *History) Resume(root *Root, number uint32) {
	markFirst(&root.suspensions.resumed, number, h.now())
}

// refuseForNow records that a carrier was told that it is suspended.
func (c *Carrier) refuseForNow() {
	if !slices.ContainsFunc(c.bonds, func(b *bond) bool { return b.root.suspensions.asked }) {
		Violate(P6, "%s was answered SUSPENDED, and nobody has suspended a root of it", c)
	}
}
