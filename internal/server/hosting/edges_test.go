package hosting

import (
	"testing"

	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/replica/replicatest"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

func TestANodeWithoutALeaseDoesNotTellAnEdgeThatTheClusterIsTooOld(t *testing.T) {
	first := replicatest.Map(1, 1, 1).Proto
	first.ClusterVersion = uint32(topology.FifthVersion)
	cache := must.Get(control.NewCache(control.InitialState(first, "key"), t.TempDir(), topology.HighestVersion))
	edges := &Edges{Cache: cache, Life: t.Context()}
	if _, err := edges.authorize("key"); reason.Of(err) != reason.StaleView {
		t.Errorf("got %v", err)
	}
}
