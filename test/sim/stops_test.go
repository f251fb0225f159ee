//go:build !race

package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestSeedsWithStops(t *testing.T) {
	runSeeds(t, FirstStoppingSeed, fixedSeeds/4, map[string]int{
		"stop: acknowledged": 200, "stop: cut": 100, "stop: fenced": 20, "finished": 200, "rebind: ok": 250,
		"spawned a step under another root": 250, "certificate from the archive": 100, "amended": 25,
	})
}

func TestSeedsWithStopsAndSuspensions(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 4))
			plan := drawPlan(random)
			drawSteps(&plan, random)
			plan.stops = true
			if failure := play(plan, random, nil, (*world).stormWithSuspensions).Failure; failure != nil {
				t.Fatal(failure)
			}
		})
	}
}
