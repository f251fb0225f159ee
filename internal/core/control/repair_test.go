package control

import (
	"errors"
	"slices"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

func TestRepairOnlyMovesOneMemberToAFreeZone(t *testing.T) {
	g := newSoloGroup(t, emptyDB(t))
	refused := func(want reason.Reason, mapVersion uint64, moves ...*pb.RepairMove) {
		t.Helper()
		request := &pb.Repair{MapVersion: mapVersion, Moves: moves}
		if _, err := Ask(t.Context(), g, topology.Control, request, replica.CallOptions{}); !errors.Is(err, want) {
			t.Fatalf("%v got %v", request, err)
		}
	}
	repair := func(from, to uint64) *pb.RepairMove {
		return &pb.RepairMove{Kind: pb.RepairMove_KIND_REPAIR, Log: 2, From: from, To: to}
	}
	var version uint64
	for i, name := range []string{"n5", "n6"} {
		n := newNode(name, 5+i)
		n.Zone = name
		version = ask(t, g, addNode(n)).Map.Version
	}
	refused(reason.Unavailable, version, repair(3, 5))
	version = ask(t, g, &pb.RaiseVersion{Version: uint32(topology.LowestVersion), MapVersion: version}).Map.Version
	refused(reason.Unavailable, version-1, repair(3, 5))
	refused(reason.Invalid, version, repair(3, 4))
	refused(reason.Invalid, version, repair(3, 9))
	refused(reason.Invalid, version, repair(4, 5))
	refused(reason.Invalid, version, repair(3, 5), repair(2, 6))

	m := ask(t, g, &pb.Repair{MapVersion: version, Moves: []*pb.RepairMove{repair(3, 5)}}).Map
	if lost := m.Nodes[2]; !slices.Equal(m.Groups[1].Members, []uint64{2, 5, 1}) || lost.Removed || !lost.TakesShare {
		t.Fatalf("the map is %v", m)
	}
	if s := m.Groups[1].Standbys; len(s) != 1 || s[0].Node != 3 || !s[0].Known {
		t.Errorf("the standbys are %v", s)
	}
	events := ask(t, g, &pb.ListAudit{}).Events
	if e := events[len(events)-1]; e.Action != "repair-replica" || e.Target != "authority.0" || e.Detail != "n3 to n5" {
		t.Errorf("the last event is %v", e)
	}
	lead := &pb.RepairMove{Kind: pb.RepairMove_KIND_LEAD, Log: 2, From: 2, To: 5}
	m = ask(t, g, &pb.Repair{MapVersion: m.Version, Moves: []*pb.RepairMove{lead}}).Map
	if !slices.Equal(m.Groups[1].Members, []uint64{5, 2, 1}) {
		t.Fatalf("the map is %v", m)
	}
	if ask(t, g, move("control", "n3", "n4")).Map.Nodes[2].TakesShare {
		t.Error("a node that an operator has emptied would be filled again")
	}
	set := &pb.SetStandbys{Log: 2, Standbys: []*apiv1.Standby{{Node: 6}}}
	m = ask(t, g, &pb.Repair{MapVersion: m.Version + 1, Standbys: []*pb.SetStandbys{set}}).Map
	if s := m.Groups[1].Standbys; len(s) != 1 || s[0].Node != 6 {
		t.Fatalf("the map is %v", m)
	}
	off := &pb.ChangeControl_SetRepair{SetRepair: &apiv1.SetRepairRequest{Repair: &apiv1.RepairSettings{Off: true}}}
	if m = ask(t, g, &pb.ChangeControl{Secret: operatorKey, Change: off}).Map; m.Groups[1].Standbys != nil {
		t.Error("a restart would still wait for the standby")
	}
	refused(reason.Unavailable, m.Version, repair(2, 6))
}
