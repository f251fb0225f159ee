package archive

import (
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// Release 0.6.0 revoked a key on disks that might be old, and that raised the version of the stored state.
func TestAStoredRevokeOfAKeyHidesNoLostChange(t *testing.T) {
	for name, c := range map[string]struct {
		pointHas, stateHas []string
		stateVersion       uint64
		lacks              bool
	}{
		"the same changes":                   {[]string{"leaked"}, []string{"leaked"}, 5, false},
		"a revoke since the point":           {nil, []string{"other"}, 6, false},
		"a revoke in place of a lost revoke": {[]string{"leaked"}, []string{"other"}, 5, true},
		"a revoke in place of a lost change": {nil, []string{"other"}, 5, true},
	} {
		point := &pb.RestorePoint{
			Map:            &apiv1.ClusterMap{ClusterVersion: uint32(topology.SixthVersion)},
			ControlVersion: 5, RevokedKeys: c.pointHas,
		}
		state := &pb.ControlState{Version: c.stateVersion}
		for _, key := range c.stateHas {
			state.Keys = append(state.Keys, &pb.StoredKey{Key: &apiv1.Key{Name: key, RevokedBy: "operator"}})
		}
		if got := lacksChanges(state, point); got != c.lacks {
			t.Errorf("%s: the state is said to lack changes: %t", name, got)
		}
	}
}
