package control

import (
	"slices"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

func TestTheMapNamesAMemberAsLeavingUntilItsMoveHasFinished(t *testing.T) {
	g := newSoloGroup(t, emptyDB(t))
	check := func(when string, m *apiv1.ClusterMap, want ...uint64) uint64 {
		t.Helper()
		if got := m.Groups[0].Leaving; !slices.Equal(got, want) {
			t.Fatalf("%s, the leaving nodes are %v", when, got)
		}
		return m.Version
	}
	check("after a move", ask(t, g, move("control", "n3", "n4")).Map, 3)
	version := check("after the move back", ask(t, g, move("control", "n4", "n3")).Map, 4)
	check("after its end", ask(t, g, &pb.Repair{MapVersion: version, FinishedMoves: []uint32{1}}).Map)
}

func TestAStoredMapFromBeforeVersion7NamesItsFormerMembersAsLeavingOnceItRises(t *testing.T) {
	g := newSoloGroup(t, emptyDB(t))
	version := ask(t, g, move("control", "n3", "n4")).Map.Version
	g.role.(*role).proposed.Map.Groups[0].Leaving = nil
	raised := ask(t, g, &pb.RaiseVersion{Version: uint32(topology.HighestVersion), MapVersion: version})
	if got := raised.Map.Groups[0].Leaving; !slices.Equal(got, []uint64{3}) {
		t.Errorf("the leaving nodes are %v", got)
	}
}
