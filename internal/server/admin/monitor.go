package admin

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/core/repair"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

const monitorInterval = 2 * time.Second

// monitor has the node that leads the control group look at all the others now and then, until ctx ends.
// The group's other members only note who answers, so that a change of leader does not put off a repair.
func (s *Server) monitor(ctx context.Context) {
	var attendance repair.Attendance
	logged := s.config.Cache.Map()
	pause.Every(ctx, monitorInterval, func() {
		m, leads := s.config.Cache.Map(), s.config.Host.LeaderOf(topology.Control) == s.config.Self
		if !leads && !slices.Contains(m.Group(topology.Control).Members, s.config.Self) {
			return
		}
		s.logMoves(logged, m)
		logged = m
		answers := s.survey(ctx, nil)
		attendance.Note(time.Now(), m, func(id topology.NodeID) bool { return answers[id] != nil })
		if leads {
			s.informSilent(answers)
			s.raiseVersion(ctx, m, answers)
			s.repair(ctx, m, answers, &attendance)
		}
	})
}

// informSilent sends the state to each node that did not answer. One whose disk was wiped
// starts from its first map, which may have no address that is still good, and so cannot ask.
func (s *Server) informSilent(answers map[topology.NodeID]*pb.Probe) {
	state := s.config.Cache.State()
	for _, id := range s.others() {
		if answers[id] == nil {
			s.send(id, &pb.Probe{Version: state.Version, State: state})
		}
	}
}

// commonVersion returns the newest version that every node knows. A silent node knows none.
func commonVersion(nodes []*apiv1.Node, answers map[topology.NodeID]*pb.Probe) uint32 {
	common := uint32(math.MaxUint32)
	for _, n := range nodes {
		if !n.Removed {
			common = min(common, answers[topology.NodeID(n.Id)].GetStatus().GetHighestVersion())
		}
	}
	return common
}

func (s *Server) raiseVersion(ctx context.Context, m *topology.Map, answers map[topology.NodeID]*pb.Probe) {
	common := min(uint32(s.config.HighestVersion), commonVersion(m.Proto.Nodes, answers))
	if common <= uint32(m.ClusterVersion()) {
		return
	}
	raise := &pb.RaiseVersion{Version: common, MapVersion: m.Proto.Version}
	if _, err := control.Ask(ctx, s.config.Host, topology.Control, raise, urgent(callTimeout)); err != nil {
		s.config.Log.Warn("the cluster's version has not risen yet", "version", common, "error", err)
	}
}
