package repair

import (
	"slices"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// standbyLapse is how long a silent standby stays one. Repair's own time will not do: a short one would leave a group
// with no standby after a brief outage, and a long one would have restarts wait for a lost node.
const standbyLapse = 3 * time.Minute

// Announce returns the change that makes a node a standby of the logs, for a move by hand, or nil if it is one.
func Announce(m *topology.Map, logs []topology.GroupID, node topology.NodeID) *pb.Repair {
	request := &pb.Repair{MapVersion: m.Proto.Version}
	for _, g := range m.Groups {
		if slices.Contains(logs, g.ID) && !slices.Contains(g.Standbys, node) {
			set := standbysOf(g)
			set.Standbys = append(set.Standbys, &apiv1.Standby{Node: uint64(node)})
			request.Standbys = append(request.Standbys, set)
		}
	}
	if request.Standbys == nil {
		return nil
	}
	return request
}

// Withdraw returns the change that undoes an announcement, if that was the only change since the map.
func Withdraw(before *topology.Map, announcement *pb.Repair) *pb.Repair {
	request := &pb.Repair{MapVersion: before.Proto.Version + 1}
	for _, set := range announcement.Standbys {
		request.Standbys = append(request.Standbys, standbysOf(before.Group(topology.GroupID(set.Log))))
	}
	return request
}

func standbysOf(g *topology.Group) *pb.SetStandbys {
	set := &pb.SetStandbys{Log: uint32(g.ID)}
	for _, id := range g.Standbys {
		known := slices.Contains(g.KnownStandbys, id)
		set.Standbys = append(set.Standbys, &apiv1.Standby{Node: uint64(id), Known: known})
	}
	return set
}

// changeStandbys returns the lists that have to change. A node is listed once it could take a member's place, and is
// known once the map that lists it is on the members' disks. A restart may wait for it, so a lost node is dropped.
func (p *planner) changeStandbys(attendance *Attendance) (changes []*pb.SetStandbys) {
	nodes := slices.DeleteFunc(liveNodes(p.m), func(id topology.NodeID) bool {
		return attendance.hasLasted(id, false, standbyLapse)
	})
	for _, g := range p.m.Groups {
		if g.Log() != g.ID {
			continue
		}
		set, isSaved, differs := &pb.SetStandbys{Log: uint32(g.ID)}, p.m.Repairs() && p.allHaveSaved(g), false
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
	return p.m.Repairs() &&
		slices.ContainsFunc(g.Members, func(from topology.NodeID) bool { return p.fits(g, from, id) })
}

// allHaveSaved reports that each node which may take itself for a member has the present map on its disk.
func (p *planner) allHaveSaved(g *topology.Group) bool {
	return !slices.ContainsFunc(slices.Concat(g.Members, g.Former), func(id topology.NodeID) bool {
		return !p.m.Node(id).GetRemoved() && p.SavedMap(id) < p.m.Proto.Version
	})
}
