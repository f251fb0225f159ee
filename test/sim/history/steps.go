package history

import (
	"errors"

	"github.com/rootfence/rootfence/reason"
)

// stepKind is the kind of a carrier that has its parent's roots, and no others.
const stepKind = "step"

// IsStep reports that the carrier is rebound with its parent.
func (c *Carrier) IsStep() bool { return c.tiedTo != nil }

func (c *Carrier) addStep(step *Carrier) {
	step.tiedTo, c.steps = c, append(c.steps, step)
	for _, b := range c.bonds {
		step.bondTo(b.root)
	}
}

// expectRoots follows the answer to a step's spawn, or to its parent's rebind. From then on each live root that is
// known to hold the parent must hold the step.
func (h *History) expectRoots(step *Carrier) {
	for _, b := range step.tiedTo.bonds {
		if b.confirmed.seen && step.liveUnder(b.root) {
			step.bondTo(b.root).confirmed.mark(h.now())
		}
	}
}

// rebindStep records a request that names a step. It can only confirm a root that the step has by its parent.
func (h *History) rebindStep(step *Carrier, to *Root) func(error) {
	return func(err error) {
		switch {
		case err == nil && !step.actUnder(to):
			Violate(Truthful, "the step %s was rebound to %s without its parent", step, to)
		case err == nil:
			step.bondTo(to).confirmed.mark(h.now())
		case errors.Is(err, reason.Revoked) && step.liveUnder(to):
			step.refuseFinally(h.now())
		}
	}
}
