//go:build !race

package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/rootfence/rootfence/internal/wire/topology"
)

func TestSeedsWithSteps(t *testing.T) {
	runSeeds(t, FirstSteppingSeed, fixedSeeds/4, map[string]int{
		"spawned a step": 1000, "spawned a step under another root": 250, "rebind: ok": 250, "rebind: INVALID": 25,
		"revoke: acknowledged": 250, "certificate from the archive": 100, "growing": 25,
	})
}

// Few of the seeds above have a manifest that fills, so these storms all have small ones.
func TestSeedsWithStepsAndFullManifests(t *testing.T) {
	t.Parallel()
	const least = 10
	refused := 0
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 4))
		plan := drawPlan(random)
		drawSteps(&plan, random)
		plan.manifestLimit = 6
		report := play(plan, random, nil, (*world).storm)
		if report.Failure != nil {
			t.Fatalf("seed %d: %v", seed, report.Failure)
		}
		refused += report.Counts["rebind: TOO_LARGE"]
	}
	if t.Logf("%d rebinds met a full manifest", refused); refused < least {
		t.Errorf("at least %d should", least)
	}
}

// In these storms roots are also suspended, and half of them begin at the version before steps.
func TestSeedsWithStepsAndSuspensions(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 3))
			plan := drawPlan(random)
			drawSteps(&plan, random)
			if seed%2 == 0 {
				plan.version = topology.LowestVersion
			}
			report := play(plan, random, nil, func(w *world) {
				w.launch(func() {
					w.sleep(w.between(100*ms, 3000*ms))
					w.raiseVersion()
				})
				w.stormWithSuspensions()
			})
			if report.Failure != nil {
				t.Fatal(report.Failure)
			}
		})
	}
}

func TestStepScripts(t *testing.T) {
	t.Parallel()
	runScripts(t, []script{{"a step is rebound without its parent", three, func(w *world) {
		_, parent := w.agent()
		w.rebind(w.rootIn(1), w.child(parent, "step2"))
	}}})
}
