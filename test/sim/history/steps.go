package history

import (
	"errors"
	"time"

	"github.com/rootfence/rootfence/reason"
)

// stepKind is the kind of a carrier that has its parent's roots, and no others.
const stepKind = "step"

// tie is what clients know of a step's parent.
type tie struct {
	parent *Carrier
	// asked is when the step's spawn was first sent.
	asked time.Duration
}

// IsStep reports that the carrier is rebound with its parent.
func (c *Carrier) IsStep() bool { return c.tie != nil }

func (c *Carrier) addStep(step *Carrier, name string) {
	step.tie, c.steps = &tie{c, c.askedFor[name].at}, append(c.steps, step)
	for _, b := range c.bonds {
		step.bondTo(b.root)
	}
}

// expectRoots follows the answer to a step's spawn, or to its parent's rebind. From then on each live root that is
// known to hold the parent must hold the step, except for these:
//
//   - a root that may have been suspended or full;
//   - a root whose rebind was answered only after the step's spawn had begun and its own roots were being revoked.
func (h *History) expectRoots(step *Carrier) {
	birth := step.bonds[0].root
	for _, b := range step.tie.parent.bonds {
		hadRoom := h.ManifestsHaveRoom && !b.root.suspensions.asked
		inTime := b.confirmed.before(step.tie.asked) || !birth.asked.before(b.confirmed.at+1) || step.Live()
		if b.confirmed.seen && b.root.Live() && hadRoom && inTime {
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
		case errors.Is(err, reason.Revoked) && to.Live():
			step.refuseFinally(h.now())
		}
	}
}
