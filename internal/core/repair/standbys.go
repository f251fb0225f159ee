package repair

import (
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// changeStandbys returns the lists that have to change. A node is listed once it could take a member's place, and is
// known once the map that lists it is on the members' disks. A restart may wait for it, so a lost node is dropped.
func (p *planner) changeStandbys(attendance *Attendance) (changes []*pb.SetStandbys) {
	nodes := slices.DeleteFunc(liveNodes(p.m), func(id topology.NodeID) bool {
		// However impatient repair is, a short outage must not leave a group with no standby.
		return attendance.hasLasted(id, false, max(p.m.RepairAfter(), topology.DefaultRepairAfter))
	})
	for _, g := range p.m.Groups {
		if g.Log() != g.ID {
			continue
		}
		set, isSaved, differs := &pb.SetStandbys{Log: uint32(g.ID)}, p.allHaveSaved(g), false
		for _, id := range nodes {
			if !p.standsBy(g, id) {
				continue
			}
			listed, known := slices.Contains(g.Standbys, id), slices.Contains(g.KnownStandbys, id)
			set.Standbys = append(set.Standbys, &apiv1.Standby{Node: uint64(id), Known: known || listed && isSaved})
			differs = differs || !listed || !known && isSaved
		}
		if differs || len(set.Standbys) != len(g.Standbys) {
			changes = append(changes, set)
		}
	}
	return changes
}

// standsBy keeps a listed node while it is unfit, since it could not become known again while a member is silent.
func (p *planner) standsBy(g *topology.Group, id topology.NodeID) bool {
	if slices.Contains(g.Standbys, id) {
		return !slices.Contains(g.Members, id)
	}
	return slices.ContainsFunc(g.Members, func(from topology.NodeID) bool { return p.fits(g, from, id) })
}

// allHaveSaved reports that each node which may take itself for a member has the present map on its disk.
func (p *planner) allHaveSaved(g *topology.Group) bool {
	return !slices.ContainsFunc(slices.Concat(g.Members, g.Former), func(id topology.NodeID) bool {
		return !p.m.Node(id).GetRemoved() && p.SavedMap(id) < p.m.Proto.Version
	})
}
