package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// raiseVersion does what the control group's leader does once every node knows the next version.
func (w *world) raiseVersion() {
	w.await(10*ms, timeout, func() bool { return !w.changingMap })
	w.changingMap = true
	w.persist("the next version", func() bool {
		state := insist(w, topology.Control, &pb.WatchControl{})
		w.learn(state)
		raised := w.layout.ClusterVersion() == highestVersion
		if !raised {
			raise := &pb.RaiseVersion{Version: uint32(highestVersion), MapVersion: state.Map.Version}
			_, _ = call(w, topology.Control, raise) // The next round reads the outcome.
		}
		return raised
	})
	w.changingMap = false
}

// Each run is a random storm that starts at the lowest version. Early in it, every group ends its Role
// and starts another at the next version.
func TestVersionScripts(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			plan := drawPlan(random)
			plan.version = topology.LowestVersion
			report := play(plan, random, nil, func(w *world) {
				w.launch(func() {
					w.sleep(w.between(100*ms, 3000*ms))
					w.raiseVersion()
				})
				w.storm()
			})
			if report.Failure != nil {
				t.Fatal(report.Failure)
			}
			if report.Counts[ledAtNextVersion] == 0 {
				t.Error("no group reached the next version")
			}
		})
	}
}
