package admin

import (
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/repair"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

type sizedDisk struct{ free, stored int64 }

func (d sizedDisk) Room() int64                       { return d.free }
func (d sizedDisk) SnapshotRoom() int64               { return d.free }
func (d sizedDisk) StoreBytes(topology.GroupID) int64 { return d.stored }

func TestStatusNamesANodeThatCouldNotTakeASnapshot(t *testing.T) {
	s := idleServer(t)
	m := s.config.Cache.Map()
	for stored, warnings := range map[int64]int{90: 0, 110: 1} {
		s.config.Disk = sizedDisk{100, stored}
		held := &apiv1.ReplicaStatus{Group: uint32(topology.Control), Node: "authority-0"}
		status := &apiv1.NodeStatus{Name: held.Node, Replicas: []*apiv1.ReplicaStatus{held}}
		s.describeStores(m, status)
		if lines := assemble(m, []*apiv1.NodeStatus{status}).snapshotOutlook(); len(lines) != warnings {
			t.Errorf("with %d bytes stored and 100 free, status says %q", stored, lines)
		}
	}
}

func TestAReplicaNeedsRoomForItsStoreAndItsReserve(t *testing.T) {
	s := idleServer(t)
	m := s.config.Cache.Map()
	node := m.Group(topology.Control).Members[0]
	for room, lacks := range map[int64]bool{234: true, 235: false} {
		leader := &apiv1.ReplicaStatus{
			Group: uint32(topology.Control), Node: m.NodeName(node), Role: replica.RoleLeader,
			StoreBytes: 100, ReserveBytes: 30,
		}
		status := &apiv1.NodeStatus{Name: leader.Node, RoomBytes: &room, Replicas: []*apiv1.ReplicaStatus{leader}}
		need := repair.Need{Stores: 2, Reserves: 1, Bytes: 5}
		if got := assemble(m, []*apiv1.NodeStatus{status}).lacksRoom(node, topology.Control, need); got != lacks {
			t.Errorf("with %d bytes of room, lacksRoom is %v", room, got)
		}
	}
}
