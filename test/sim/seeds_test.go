// A run has one thread, so the race detector would only make these ten times slower.

//go:build !race

package sim

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"

	"github.com/rootfence/rootfence/internal/wire/topology"
)

// fixedSeeds take about 25 seconds on two cores.
const fixedSeeds = 400

// coverage is the least that the fixed seeds must do together. Refusing everything
// would keep every promise, and so would faults that never strike.
var coverage = map[string]int{
	"payments: ok": 10_000, "payments: REVOKED": 1000, "payments: STALE_VIEW": 100, "payments: OVERLOADED": 10,
	"settled: committed": 10_000, "settled: failed": 100, "settled: unknown": 100, "settled: abandoned": 100,
	"giving up":        100,
	"settled: refused": 100, "settled: not_processed": 100, "settled: open": 100,
	"shared a request": 1000,
	"rebind: ok":       1000, "rebind: REVOKED": 1000, "spawned under another root": 100,
	"revoke: acknowledged": 1000, "revoke: forced": 10, "certificate: pending": 100, "certificate: quiescent": 1000,
	"disk: empty": 10, "disk: rolled back": 10, "disk: corrupt log": 10, "disk: corrupt store": 1,
	"disk: corrupt open store": 1,
	"crash inside a write":     10, "crash inside a step": 10, "pause inside a step": 10, "fault: blackout": 10,
	"certificate from a stored signature": 1000, "amended": 100,
	"moving": 10, "node lost for good": 1, "log: installed a snapshot": 100,
	"settled by attempt": 1000, "not settled by attempt": 100,
}

func TestSeeds(t *testing.T) { runSeeds(t, 1, fixedSeeds, coverage) }

func TestSeedsThatGrow(t *testing.T) {
	runSeeds(t, FirstGrowingSeed, fixedSeeds/4, map[string]int{
		"growing": 200, "spawned in an added partition": 1000, "refused a stale route": 30,
		"rebind: ok": 250, "spawned under another root": 25, "revoke: acknowledged": 250,
		"certificate: quiescent": 250, "disk: empty": 3, "disk: rolled back": 3, "moving": 3,
	})
}

func runSeeds(t *testing.T, from uint64, count int, coverage map[string]int) {
	t.Parallel()
	reports := make([]Report, count)
	var workers sync.WaitGroup
	for first, step := 0, runtime.GOMAXPROCS(0); first < step; first++ {
		workers.Go(func() {
			for i := first; i < len(reports) && !t.Failed(); i += step {
				reports[i] = Run(from+uint64(i), nil)
				if reports[i].Failure != nil {
					t.Error(reports[i].Failure)
				}
			}
		})
	}
	workers.Wait()
	if t.Failed() {
		return
	}
	for what, least := range coverage {
		total := 0
		for _, report := range reports {
			total += report.Counts[what]
		}
		if total < least {
			t.Errorf("the seeds reached %q %d times, and should at least %d times", what, total, least)
		}
	}
}

// A cluster follows the lowest version's rules for as long as one of its nodes has not been upgraded.
func TestSeedsAtTheLowestVersion(t *testing.T) {
	for seed := range uint64(fixedSeeds / 4) {
		t.Run(fmt.Sprint(seed+1), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed+1, 0))
			plan := drawPlan(random)
			plan.version = topology.LowestVersion
			if failure := play(plan, random, nil, (*world).storm).Failure; failure != nil {
				t.Fatal(failure)
			}
		})
	}
}

func TestSeedsThatRepair(t *testing.T) {
	runSeeds(t, FirstRepairingSeed, fixedSeeds/4, map[string]int{
		"moved by itself: KIND_REPAIR": 200, "moved by itself: KIND_SPREAD": 30, "moved by itself: KIND_LEAD": 1,
		"log: the group has committed an entry since this start": 100, "revoke: acknowledged": 200,
		"disk: empty": 1, "disk: rolled back": 1,
	})
}

func TestSeedsThatInterruptMoves(t *testing.T) {
	runSeeds(t, FirstLeavingSeed, fixedSeeds/8, map[string]int{"fault: blackout during a move": 10})
}

func TestSeedsInBulk(t *testing.T) {
	runSeeds(t, FirstBulkSeed, fixedSeeds/5, map[string]int{
		"revoke in bulk: acknowledged": 300, "revoke in bulk: cut": 100, "rebind: ok": 200,
		"certificate: pending": 20, "certificate: quiescent": 1000,
	})
}
