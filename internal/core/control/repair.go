package control

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// The bounds on how long repair waits.
const (
	MinRepairAfter = time.Second
	MaxRepairAfter = 7 * 24 * time.Hour
)

// SpreadAction is the audit log's word for a replica that moved to a node with less than its share.
const SpreadAction = "spread-replica"

var repairActions = map[pb.RepairMove_Kind]string{
	pb.RepairMove_KIND_REPAIR: "repair-replica",
	pb.RepairMove_KIND_SPREAD: SpreadAction,
	pb.RepairMove_KIND_LEAD:   "spread-leader",
}

func (d *draft) setRepair(wanted *apiv1.RepairSettings) (*apiv1.AuditEvent, error) {
	after := cmp.Or(time.Duration(wanted.GetAfterMs())*time.Millisecond, topology.DefaultRepairAfter)
	if after < MinRepairAfter || after > MaxRepairAfter {
		return nil, reason.Invalid.Errorf("repair cannot wait for %v; give a time from %v to %v",
			after, MinRepairAfter, MaxRepairAfter)
	}
	if had := d.Map.Repair; had.GetOff() == wanted.GetOff() && had.GetAfterMs() == wanted.GetAfterMs() {
		return nil, nil
	}
	event := &apiv1.AuditEvent{Action: "set-repair", Target: "on", Detail: "after " + after.String()}
	if d.Map.Repair = wanted; wanted.GetOff() {
		event.Target, event.Detail = "off", ""
		for _, g := range d.Map.Groups {
			g.Standbys = nil
		}
	}
	return event, nil
}

// repair needs no key: it comes from an authority node that has asked the nodes of one map how they are.
// It is refused for any other map, in which one of the groups may already be moving.
func (r *role) repair(request *pb.Repair, reply replica.Answer[*pb.ControlState]) {
	m, err := topology.New(r.proposed.Map)
	if err != nil || request.MapVersion != m.Proto.Version || !m.Repairs() && len(request.Moves) > 0 {
		reply(nil, reason.Unavailable.Errorf("the cluster map changed while the repair was being planned"))
		return
	}
	d := &draft{ControlState: proto.CloneOf(r.proposed), timeMs: r.leader.WallTime().UnixMilli()}
	for _, set := range request.Standbys {
		if g := find(d.Map.Groups, func(g *apiv1.Group) bool { return g.Id == set.Log }); g != nil {
			g.Standbys = slices.Clone(set.Standbys)
		}
	}
	for _, g := range d.Map.Groups {
		if slices.Contains(request.FinishedMoves, g.Id) {
			g.Leaving = nil
		}
	}
	events, err := d.makeMoves(m, request.Moves)
	if err != nil {
		reply(nil, err)
		return
	}
	d.Version++
	d.Map.Version++
	r.proposed = d.ControlState
	r.propose(&pb.ControlEntry{State: d.ControlState, Moves: events}, func() { reply(d.ControlState, nil) })
}

// makeMoves changes only members, standbys and who takes a share. In particular it removes no node.
func (d *draft) makeMoves(m *topology.Map, moves []*pb.RepairMove) (events []*apiv1.AuditEvent, err error) {
	node := func(id uint64) *apiv1.Node { return find(d.Map.Nodes, func(n *apiv1.Node) bool { return n.Id == id }) }
	for i, move := range moves {
		isSameLog := func(earlier *pb.RepairMove) bool { return earlier.Log == move.Log }
		if !isAllowed(m, move) || slices.ContainsFunc(moves[:i], isSameLog) {
			return nil, reason.Invalid.Errorf("repair may not make the move %v", move)
		}
		g := find(d.Map.Groups, func(g *apiv1.Group) bool { return g.Id == move.Log })
		from, to := node(move.From), node(move.To)
		if move.Kind == pb.RepairMove_KIND_LEAD {
			for _, tenant := range d.tenantsWith(g) {
				tenant.Members[slices.Index(tenant.Members, to.Id)] = from.Id
				tenant.Members[0] = to.Id
			}
		} else if err := d.swap(d.tenantsWith(g), from, to); err != nil {
			return nil, err
		} else {
			// Every saved map has the node that leaves, as a member or a standby.
			g.Standbys = append(g.Standbys, &apiv1.Standby{Node: from.Id, Known: true})
		}
		from.TakesShare = from.TakesShare || move.Kind == pb.RepairMove_KIND_REPAIR
		events = append(events, &apiv1.AuditEvent{
			TimeMs: d.timeMs, Action: repairActions[move.Kind], Target: g.Name, Detail: from.Name + " to " + to.Name,
		})
	}
	return events, nil
}

func isAllowed(m *topology.Map, move *pb.RepairMove) bool {
	g, from, to := m.Group(topology.GroupID(move.Log)), topology.NodeID(move.From), topology.NodeID(move.To)
	switch {
	case g == nil || g.Log() != g.ID || g.Founders != nil || repairActions[move.Kind] == "":
		return false
	case move.Kind == pb.RepairMove_KIND_LEAD:
		return g.Members[0] == from && slices.Contains(g.Members[1:], to)
	}
	return m.Node(to) != nil && !m.Node(to).Removed && slices.Contains(g.Members, from) && m.HasFreeZone(g, from, to)
}
