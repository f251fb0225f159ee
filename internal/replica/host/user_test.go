package host_test

import (
	"strings"
	"testing"

	"github.com/rootfence/rootfence/internal/replica/host"
	"github.com/rootfence/rootfence/internal/replica/replicatest"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

func TestTheDirectoryOfAnotherKindOfNodeIsRefusedThoughItHasNoReplica(t *testing.T) {
	const member, spare = 1, 4
	c := &cluster{t: t, dir: t.TempDir(), m: replicatest.Map(1, 4, 1, 2, 3)}
	runOnTheSpares := func(id topology.NodeID, kind string) error {
		config := c.config(id)
		config.DataDir, config.Kind = c.dataDir(spare), kind
		h, err := host.Start(config)
		if err == nil {
			check(t, h.Close())
		}
		return err
	}
	check(t, runOnTheSpares(spare, "mail"))
	if err := runOnTheSpares(member, "authority"); err == nil || !strings.Contains(err.Error(), "another kind") {
		t.Fatalf("the start ended with %v", err)
	}
	if stores := c.glob(spare, "stores/group-*"); len(stores) > 0 {
		t.Errorf("it has added %v", stores)
	}
	check(t, runOnTheSpares(spare, "tickets")) // Its own settings may change.
	check(t, runOnTheSpares(member, "tickets"))
	if marks := c.glob(spare, "node-*"); len(marks) != 1 {
		t.Errorf("the marks are %v", marks)
	}
}
