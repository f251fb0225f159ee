// Package repair chooses the replicas that a cluster moves by itself: off a node that has long been silent, and onto
// one that has less than its share. It only chooses. The control group changes the map, and each group follows that by
// Raft's own steps, so a wrong choice costs copying and never an entry.
//
// Invariants:
//   - At most one member of a group is not yet a voter.
//   - A replica goes only to a node that answers, is set up for it, has room for it, and is in a free zone.
//   - That node is a voter already, or a standby of which every present and former member knows.
//   - A group moves only while it has a leader, and a majority of its members is ready.
//   - The map names a member that was moved away as leaving until the group is settled, also while repair is off.
//   - Each move for a share lessens the difference between two nodes, so such moves come to an end.
package repair

import (
	"cmp"
	"slices"

	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// MaxArriving is how many lost replicas a node copies at a time. For its share it copies one.
const MaxArriving = 2

// View is what the nodes said of themselves at about one moment.
type View struct {
	// Answers reports that the node is known to run.
	Answers func(topology.NodeID) bool
	// Accepts reports that the node is fit for another replica, and is set up for the group.
	Accepts func(topology.NodeID, *topology.Group) bool
	// LacksRoom, if set, reports that the node's disk could not take that much for the group.
	LacksRoom func(topology.NodeID, topology.GroupID, Need) bool
	// SavedMap returns the version of the map on the node's disk, or 0 if it is not known.
	SavedMap func(topology.NodeID) uint64
	// Groups lacks those that have no leader.
	Groups map[topology.GroupID]Standing
}

// Standing describes a group that has a leader.
type Standing struct {
	// Voters and Learners are the leader's.
	Voters, Learners []topology.NodeID
	// Ready has the members that the group can count on.
	Ready []topology.NodeID
	// Settled reports that every member has saved the present map, and a checkpoint with only that map's members.
	Settled bool
}

type planner struct {
	View
	m *topology.Map
	// logs has one group of each log that may yet get a move.
	logs []*topology.Group
	// These count logs by node, with the moves so far. The control group is too small to count as held or led.
	holds, leads, arriving map[topology.NodeID]int
	moves                  []*pb.RepairMove
}

func newPlanner(m *topology.Map, view View) *planner {
	p := &planner{
		View: view, m: m,
		holds: map[topology.NodeID]int{}, leads: map[topology.NodeID]int{}, arriving: map[topology.NodeID]int{},
	}
	for _, g := range m.Groups {
		if g.Log() != g.ID {
			continue
		}
		standing, hasLeader := view.Groups[g.ID]
		if g.Founders == nil && 2*len(standing.Ready) > len(g.Members) {
			p.logs = append(p.logs, g)
		}
		p.leads[g.Members[0]] += weight(g)
		for _, id := range g.Members {
			if p.holds[id] += weight(g); hasLeader && !slices.Contains(standing.Voters, id) {
				p.arriving[id]++
			}
		}
	}
	return p
}

func weight(g *topology.Group) int {
	if g.Kind == topology.KindControl {
		return 0
	}
	return 1
}

// Plan returns the changes to make now, with at most one move for each log, or nil.
func Plan(m *topology.Map, view View, attendance *Attendance) *pb.Repair {
	p := newPlanner(m, view)
	if m.Repairs() {
		p.chooseMoves(attendance)
	}
	request := &pb.Repair{MapVersion: m.Proto.Version, Moves: p.moves, Standbys: p.changeStandbys(attendance)}
	for _, g := range m.Groups {
		if g.Leaving != nil && view.Groups[g.ID].Settled {
			request.FinishedMoves = append(request.FinishedMoves, uint32(g.ID))
		}
	}
	if request.Moves == nil && request.Standbys == nil && request.FinishedMoves == nil {
		return nil
	}
	return request
}

func (p *planner) chooseMoves(attendance *Attendance) {
	m := p.m
	for _, g := range slices.Clone(p.logs) {
		for _, id := range g.Members {
			if attendance.isLost(m, id) && p.repair(g, id) {
				break
			}
		}
	}
	for _, id := range liveNodes(m) {
		if m.Node(id).TakesShare && attendance.isSteady(m, id) && p.arriving[id] == 0 && !p.spreadReplica(id) {
			p.spreadLeader(id)
		}
	}
}

// repair reports whether it has moved a lost member. That may itself be a newcomer which never became a voter.
func (p *planner) repair(g *topology.Group, lost topology.NodeID) bool {
	voters := p.Groups[g.ID].Voters
	isArriving := func(id topology.NodeID) bool { return id != lost && !slices.Contains(voters, id) }
	if len(voters) != len(g.Members) || slices.ContainsFunc(g.Members, isArriving) {
		return false
	}
	heirs := p.heirs(g, lost)
	// The member that a lost newcomer was to replace has nothing to copy.
	if at := slices.IndexFunc(heirs, func(id topology.NodeID) bool { return slices.Contains(voters, id) }); at >= 0 {
		heirs = heirs[at : at+1]
	}
	if heirs = slices.DeleteFunc(p.inBestZone(heirs), func(id topology.NodeID) bool {
		return p.arriving[id] >= MaxArriving || !p.hasRoom(g, id, replicas(1+p.arriving[id]))
	}); len(heirs) == 0 {
		return false
	}
	p.move(pb.RepairMove_KIND_REPAIR, g, lost, slices.MinFunc(heirs, func(a, b topology.NodeID) int {
		return cmp.Or(p.holds[a]-p.holds[b], p.leads[a]-p.leads[b])
	}))
	return true
}

// heirs returns the nodes that could take a member's place.
func (p *planner) heirs(g *topology.Group, from topology.NodeID) []topology.NodeID {
	return slices.DeleteFunc(liveNodes(p.m), func(to topology.NodeID) bool { return !p.mayTake(g, from, to) })
}

// inBestZone returns those of the nodes that come first among the leader zones.
func (p *planner) inBestZone(nodes []topology.NodeID) []topology.NodeID {
	best := len(p.m.Proto.LeaderZones)
	for _, id := range nodes {
		best = min(best, p.m.ZoneRank(id))
	}
	return slices.DeleteFunc(nodes, func(id topology.NodeID) bool { return p.m.ZoneRank(id) > best })
}

// mayShare keeps a replica from leaving a leader zone merely to even out the shares.
func (p *planner) mayShare(g *topology.Group, from, to topology.NodeID) bool {
	return weight(g) > 0 && p.isWhole(g) && p.mayTake(g, from, to) && p.m.ZoneRank(to) <= p.m.ZoneRank(from) &&
		p.hasRoom(g, to, shareNeed)
}

func (p *planner) mayTake(g *topology.Group, from, to topology.NodeID) bool {
	return p.mayTakeGivenRoom(g, from, to) && p.hasRoom(g, to, replicas(1))
}

func (p *planner) mayTakeGivenRoom(g *topology.Group, from, to topology.NodeID) bool {
	return (slices.Contains(g.KnownStandbys, to) || slices.Contains(p.Groups[g.ID].Voters, to)) && p.fits(g, from, to)
}

func (p *planner) fits(g *topology.Group, from, to topology.NodeID) bool {
	return !slices.Contains(g.Members, to) && p.m.HasFreeZone(g, from, to) &&
		!slices.ContainsFunc(g.Tenants(), func(tenant *topology.Group) bool { return !p.Accepts(to, tenant) })
}

// isWhole reports that the group is not moving, and that all its members are ready.
func (p *planner) isWhole(g *topology.Group) bool {
	s := p.Groups[g.ID]
	isStray := func(id topology.NodeID) bool { return !slices.Contains(g.Members, id) }
	return len(s.Ready) == len(g.Members) && len(s.Voters) == len(g.Members) && len(s.Learners) == 0 &&
		!slices.ContainsFunc(s.Voters, isStray)
}

// spreadReplica reports whether it has given the node a replica of the node that has the most.
func (p *planner) spreadReplica(to topology.NodeID) bool {
	var best *topology.Group
	var donor topology.NodeID
	most := p.holds[to] + 1
	for _, g := range p.logs {
		for _, from := range g.Members {
			if p.holds[from] > most && p.mayShare(g, from, to) {
				best, donor, most = g, from, p.holds[from]
			}
		}
	}
	if best == nil {
		return false
	}
	// A replica that leads takes the leadership along, so the donor gives one only if it has leaders to spare.
	spares := p.leads[donor] > p.leads[to]+1
	if at := slices.IndexFunc(p.logs, func(g *topology.Group) bool {
		return slices.Contains(g.Members, donor) && (g.Members[0] == donor) == spares && p.mayShare(g, donor, to)
	}); at >= 0 {
		best = p.logs[at]
	}
	p.move(pb.RepairMove_KIND_SPREAD, best, donor, to)
	return true
}

// spreadLeader makes the node the preferred leader of one of its groups, in place of the node that leads the most.
func (p *planner) spreadLeader(to topology.NodeID) {
	var best *topology.Group
	most := p.leads[to] + 1
	for _, g := range p.logs {
		if leads := p.leads[g.Members[0]]; leads > most && weight(g) > 0 && slices.Contains(g.Members, to) &&
			p.isWhole(g) {
			best, most = g, leads
		}
	}
	if best != nil {
		p.move(pb.RepairMove_KIND_LEAD, best, best.Members[0], to)
	}
}

func (p *planner) move(kind pb.RepairMove_Kind, g *topology.Group, from, to topology.NodeID) {
	p.moves = append(p.moves, &pb.RepairMove{Kind: kind, Log: uint32(g.ID), From: uint64(from), To: uint64(to)})
	p.logs = slices.DeleteFunc(p.logs, func(other *topology.Group) bool { return other == g })
	if kind != pb.RepairMove_KIND_LEAD {
		p.holds[from] -= weight(g)
		p.holds[to] += weight(g)
		p.arriving[to]++
	}
	if g.Members[0] == from {
		p.leads[from] -= weight(g)
		p.leads[to] += weight(g)
	}
}
