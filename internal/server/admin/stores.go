package admin

import (
	"fmt"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/repair"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// Disk is what a node knows of its disk's space, as package host describes it. No method waits for the disk.
type Disk interface {
	Room() int64
	SnapshotRoom() int64
	StoreBytes(log topology.GroupID) int64
}

// describeStores adds what is known of the stores to a status that has its replicas.
func (s *Server) describeStores(m *topology.Map, status *apiv1.NodeStatus) {
	disk := s.config.Disk
	if disk == nil {
		return
	}
	status.RoomBytes = new(disk.Room())
	for _, r := range status.Replicas {
		log := m.LogOf(topology.GroupID(r.Group))
		r.StoreBytes, r.StoreIsSound = disk.StoreBytes(log), s.storeChecks.isSound(log)
		r.LacksRoomForSnapshot = r.StoreBytes > disk.SnapshotRoom()
	}
}

// lacksRoom reports that the node is known to be too full. A replica needs its store, and its part of the reserve.
func (c *cluster) lacksRoom(node topology.NodeID, group topology.GroupID, need repair.Need) bool {
	status, leader := c.nodes[c.m.NodeName(node)], leaderOf(c.groupByID(group))
	return status != nil && status.RoomBytes != nil &&
		status.GetRoomBytes() < need.Stores*leader.GetStoreBytes()+need.Reserves*leader.GetReserveBytes()+need.Bytes
}

func (c *cluster) groupByID(id topology.GroupID) *apiv1.GroupHealth {
	return c.groups[slices.Index(c.m.Groups, c.m.Group(id))]
}

// snapshotOutlook names the nodes that could not catch up. That is no problem as long as they keep up.
func (c *cluster) snapshotOutlook() (lines []string) {
	named := map[string]bool{}
	for _, g := range c.groups {
		for _, r := range g.Replicas {
			if r.LacksRoomForSnapshot && !named[r.Node] {
				named[r.Node] = true
				lines = append(lines, fmt.Sprintf("%s has no room for a second copy of %s (%d MiB), so it could not "+
					"catch up after a long absence; enlarge its disk", r.Node, g.Name, r.StoreBytes>>20))
			}
		}
	}
	return lines
}
