package config

import (
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/test/must"
)

// A restored group would wait for a node that its cluster does not have.
func TestARestoredClusterHasNoneOfTheOldStandbys(t *testing.T) {
	d := Description{
		DataDir: "/data", Services: []ServiceDescription{{Name: "pay", Handler: "payments"}},
		Machines: []Machine{{Host: "one"}},
	}
	old := must.Get(Generate(d)).Map
	for _, g := range old.Groups {
		g.Standbys = []*apiv1.Standby{{Node: 99, Known: true}}
	}
	plan := must.Get(Succeed(d, Predecessor{Map: indexed(t, old), NextGeneration: 1, Gaps: &apiv1.Restored{}}))
	for _, g := range plan.Map.Groups {
		if g.Standbys != nil {
			t.Fatalf("%s has the standbys %v", g.Name, g.Standbys)
		}
	}
}
