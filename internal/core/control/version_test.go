package control

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/must"
)

func TestAStateThatIsNotUnderstoodIsNotAdopted(t *testing.T) {
	c := must.Get(NewCache(testState(), t.TempDir(), topology.HighestVersion))
	newer := testState()
	newer.Version++
	newer.Keys[0].Key.ProtoReflect().SetUnknown(
		protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1),
	)
	if err := c.Adopt(newer); err == nil || len(c.TooOld()) > 0 {
		t.Errorf("a key with an unknown field gave %v", err)
	}
	newer.Map.ClusterVersion = uint32(topology.HighestVersion + 1)
	if _, tooOld := errors.AsType[*replica.TooOldError](c.Adopt(newer)); !tooOld || len(c.TooOld()) == 0 {
		t.Error("a newer cluster version did not stop the node")
	}
	if c.State().Version == newer.Version {
		t.Error("the state was adopted")
	}
}
