package admin

import (
	"context"
	"slices"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/core/repair"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// SetRepair implements apiv1.ClusterServer.
func (s *Server) SetRepair(ctx context.Context, request *apiv1.SetRepairRequest) (*apiv1.MapChange, error) {
	return s.changeMap(ctx, &pb.ChangeControl{Change: &pb.ChangeControl_SetRepair{SetRepair: request}}, nil)
}

// repair makes the moves that are due. The answers to a survey only show whether any may be. The moves themselves are
// chosen after an inspection, which also tries the disks, and finds the nodes that only this one cannot reach.
func (s *Server) repair(
	ctx context.Context, m *topology.Map, answers map[topology.NodeID]*pb.Probe, attendance *repair.Attendance,
) {
	var statuses []*apiv1.NodeStatus
	for _, answer := range answers {
		statuses = append(statuses, answer.Status)
	}
	if repair.Plan(m, s.viewOf(m, assemble(m, statuses)), attendance) == nil {
		return
	}
	view := s.viewOf(m, s.inspect(ctx, m))
	attendance.Note(time.Now(), m, view.Answers)
	request := repair.Plan(m, view, attendance)
	if request == nil {
		return
	}
	if err := s.askRepair(ctx, request); err != nil {
		s.config.Log.Warn("repair may not have changed the map yet", "error", err)
		return
	}
	for _, move := range request.Moves {
		s.config.Log.Info("repair has changed the map", "kind", move.Kind,
			"group", m.Group(topology.GroupID(move.Log)).Name,
			"from", m.NodeName(topology.NodeID(move.From)), "to", m.NodeName(topology.NodeID(move.To)))
	}
}

func (s *Server) askRepair(ctx context.Context, request *pb.Repair) error {
	state, err := control.Ask(ctx, s.config.Host, topology.Control, request, urgent(callTimeout))
	if err != nil {
		return err
	}
	return s.config.Cache.Adopt(state)
}

func (s *Server) viewOf(m *topology.Map, c *cluster) repair.View {
	return c.forRepair(m, s.config.Cache.State().Fingerprints, s.config.Peers)
}

func (c *cluster) forRepair(m *topology.Map, keys *apiv1.KeyFingerprints, peers access.Peers) repair.View {
	ids := map[string]topology.NodeID{}
	for _, n := range m.Proto.Nodes {
		ids[n.Name] = topology.NodeID(n.Id)
	}
	idsOf := func(names []string) (found []topology.NodeID) {
		for _, name := range names {
			found = append(found, ids[name])
		}
		return found
	}
	fit := c.fitForRepair(m, keys)
	view := repair.View{
		Answers: func(id topology.NodeID) bool {
			return c.nodes[m.NodeName(id)] != nil || c.hidden[m.NodeName(id)] != ""
		},
		Accepts: func(id topology.NodeID, g *topology.Group) bool {
			n := c.nodes[m.NodeName(id)]
			return fit[id] && mayStandBy(peers, id, g) && canHold(n, g.Kind, g.Service) &&
				!slices.Contains(n.UnusableServices, g.Service)
		},
		SavedMap:  func(id topology.NodeID) uint64 { return c.nodes[m.NodeName(id)].GetSavedMapVersion() },
		LacksRoom: c.lacksRoom,
		Groups:    map[topology.GroupID]repair.Standing{},
	}
	for _, g := range c.groups {
		if leader := leaderOf(g); leader != nil {
			ready := slices.DeleteFunc(slices.Clone(g.Members), func(member string) bool {
				return c.memberProblems(g, member) != nil
			})
			view.Groups[topology.GroupID(g.Id)] = repair.Standing{
				Voters: idsOf(leader.Voters), Learners: idsOf(leader.Learners), Ready: idsOf(ready),
				Settled: c.isSettled(g),
			}
		}
	}
	return view
}

// mayStandBy goes by the node's certificate and not by its own word, because a group believes its standbys.
// A shared service may be newer than every certificate.
func mayStandBy(peers access.Peers, id topology.NodeID, g *topology.Group) bool {
	if g.Kind != topology.KindSink {
		return peers.IsAuthority(id)
	}
	return g.SharesLog() || peers.Hosts(id, g.Service)
}

// fitForRepair says which nodes have room for more replicas, and have the keys and the archive that any other has.
func (c *cluster) fitForRepair(m *topology.Map, keys *apiv1.KeyFingerprints) map[topology.NodeID]bool {
	revision, archives := m.Proto.Retired.GetRevision(), false
	for _, n := range c.nodes {
		revision, archives = max(revision, n.SecretsRevision), archives || n.Archives
	}
	fit := map[topology.NodeID]bool{}
	for name, n := range c.nodes {
		id := topology.NodeID(n.Id)
		fit[id] = c.unfitForMore(name) == "" && n.KeysCurrent && n.Archives == archives &&
			n.SecretsRevision == revision && control.Disagreement(n.Fingerprints, keys) == "" &&
			n.OpenFilesLimit >= openFilesWith(m, id, repair.MaxArriving)
	}
	return fit
}
