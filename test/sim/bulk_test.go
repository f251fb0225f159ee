package sim

import (
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/core/authority"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/sim/history"
)

func (w *world) agents(count int) (roots []*history.Root, last *history.Carrier) {
	for range count {
		root, carrier := w.agent()
		roots, last = append(roots, root), carrier
	}
	return roots, last
}

// The partition has confirmed every fence, and has given only the first few leaves.
func partitionFallsSilentAmongTheLots(w *world) {
	roots, _ := w.agents(16)
	w.cutTogether(roots, 500)
	w.network.cut(3*time.Second, false, func(from, to topology.NodeID) bool { return (from <= 5) != (to <= 5) })
	w.sleep(3 * time.Second)
}

func holderSleepsThroughAMassRevoke(w *world) {
	roots, carrier := w.agents(6)
	w.send(7, carrier, mail, habits{dawdle: time.Second})
	w.sleep(50 * ms)
	w.cutTogether(roots, 200)
	w.certify(roots[len(roots)-1])
	w.sleep(time.Second)
}

// Some lots are cut, and the others are lost with the leader's memory.
func shardCrashesAmongTheLots(w *world) {
	roots, _ := w.agents(16)
	w.launch(func() { w.cutTogether(roots, 500) })
	w.sleep(w.between(2*ms, 12*ms))
	w.node(6).crash(false)
	w.node(6).start()
	w.sleep(2 * time.Second)
}

func TestBulkScripts(t *testing.T) {
	inBulk := func(s script) plan {
		p := s.plan()
		p.pacing = authority.Pacing{LotFences: 1, LotBytes: 1}
		return p
	}
	three := []uint64{1, 2, 3}
	runScriptsOn(t, inBulk, []script{
		{"a partition falls silent among the lots", three, partitionFallsSilentAmongTheLots},
		{"holder sleeps through a mass revoke", three, holderSleepsThroughAMassRevoke},
		{"the shard crashes among the lots", three, shardCrashesAmongTheLots},
	})
}
