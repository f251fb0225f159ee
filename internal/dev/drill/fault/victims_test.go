package fault

import (
	"testing"

	"github.com/rootfence/rootfence/internal/dev/drill/workload"
)

func TestEachFaultOfAnEdgeHitsTheNextEdge(t *testing.T) {
	edges := []*node{{load: 3}, {load: 2}, {load: 1}}
	faults := []workload.Fault{
		{At: 1, Target: workload.Host, Count: 1},
		{At: 2, Target: workload.Edge, Count: 1},
		{At: 3, Target: workload.Edge, Count: 2},
		{At: 4, Target: workload.Edge, Count: 1},
	}
	for i, want := range []int{0, 1, 0} {
		if got := inTurn(edges, faults[i+1], faults); len(got) != len(edges) || got[0] != edges[want] {
			t.Errorf("fault %d hits the edge with the load %v", i+1, got[0].load)
		}
	}
}
