package sim

import (
	"math/rand/v2"
	"strings"

	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/test/sim/history"
)

// FirstSteppingSeed and the seeds after it give carriers steps. Some of them have an archive, or services that grow.
const FirstSteppingSeed = 4_000_000_000

func drawSteps(p *plan, random *rand.Rand) {
	p.steps, p.grows = true, random.IntN(4) == 0
	if random.IntN(4) == 0 {
		p.archive = drawArchivePlan(random)
	}
	if random.IntN(4) > 0 {
		p.manifestLimit = limits.Manifest
	}
}

func kindOf(name string) string {
	if strings.HasPrefix(name, limits.StepKind) {
		return limits.StepKind
	}
	return "task"
}

func (w *world) mayHaveSteps(parent *history.Carrier) bool {
	return w.plan.steps && parent.ID.Ordinal != 0 && !parent.IsStep()
}

// spawnStep insists as an activity's retries do, and then uses the step.
func (w *world) spawnStep(parent *history.Carrier) {
	name := w.name(limits.StepKind)
	w.retry(func() bool {
		steps, err := w.spawnChildren(parent, name)
		if err == nil {
			w.useSome(steps[0])
		}
		return !retryable(err)
	})
}

// raceSteps takes a carrier from root to root, and revokes those roots in any order, while it spawns steps.
func (w *world) raceSteps() {
	parent := w.someCarrier()
	if !w.mayHaveSteps(parent) {
		return
	}
	moves := mix{
		{"step", 5, func() { w.spawnStep(parent) }},
		{"rebind", 2, func() { w.rebindSome(parent, w.someRoot()) }},
		{"revoke", 1, func() { w.revokeSome(oneOf(w.random, parent.Roots()...)) }},
	}
	w.rebindSome(parent, w.someRoot())
	w.inQuickSuccession(moves)
}
