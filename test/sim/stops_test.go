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

func TestStopScriptsWithAnArchive(t *testing.T) {
	t.Parallel()
	plan := func(s script) plan {
		p := s.plan()
		p.stops, p.archive.after = true, 100*ms
		return p
	}
	runScriptsOn(t, plan, []script{
		{"the holder that a stop named has left", three, func(w *world) {
			second := w.rootIn(1)
			first, _, _ := w.letAChildGo(second)
			w.archive(second)
			w.archive(first)
		}},
		{"a stop is repeated after its roots have left", three, func(w *world) {
			first, carrier := w.agent()
			second := w.rootIn(1)
			w.rebind(second, carrier)
			for range 2 {
				w.stopToTheEnd(first, carrier)
				w.stopToTheEnd(second, carrier)
				w.archive(first)
				w.archive(second)
			}
		}},
		{"a stop named the birth root of a step, which has left", three, func(w *world) {
			first, top := w.agent()
			second, _ := w.stepBornElsewhere(first, top)
			w.stopToTheEnd(first, top)
			w.archive(second)
			w.archive(first)
		}},
	})
}
