package repair

import (
	"fmt"
	"slices"

	"github.com/rootfence/rootfence/internal/wire/topology"
)

// Outlook says, for `rootfence status`, what repair will do about each silent node.
func Outlook(m *topology.Map, view View) (lines []string) {
	if m.Proto.Repair.GetOff() {
		return []string{"it is off, so nothing replaces a lost node; `rootfence node repair on` turns it on"}
	}
	if !m.Repairs() {
		return nil
	}
	p := newPlanner(m, view)
	for _, id := range liveNodes(m) {
		if line := p.outlookOf(id); line != "" {
			lines = append(lines, line)
		}
	}
	return lines
}

func (p *planner) outlookOf(id topology.NodeID) string {
	if p.Answers(id) {
		return ""
	}
	name, holds, held := p.m.NodeName(id), false, false
	for _, g := range p.m.Groups {
		switch held = held || g.HasHad(id); {
		case g.Log() != g.ID || !slices.Contains(g.Members, id):
		case !slices.Contains(p.logs, g):
			return fmt.Sprintf("%s cannot move off %s until it has a leader and most of its members", g.Name, name)
		case len(p.heirs(g, id)) == 0:
			for _, spare := range liveNodes(p.m) {
				if p.mayTakeGivenRoom(g, id, spare) {
					return fmt.Sprintf("%s has no room to take %s from %s; enlarge its disk",
						p.m.NodeName(spare), g.Name, name)
				}
			}
			return fmt.Sprintf("no node in a free zone stood by to take %s from %[2]s; if it is gone for good, "+
				"run `rootfence node replace %[2]s NEW --dead`, and first, if you have no such node, "+
				"`rootfence node add NEW --like %[2]s --host HOST`", g.Name, name)
		default:
			holds = true
		}
	}
	unfinished := slices.IndexFunc(p.m.Groups, func(g *topology.Group) bool { return p.mayStillNeed(g, id) })
	switch {
	case holds:
		return fmt.Sprintf("the replicas of %s move once it has been silent for %v", name, p.m.RepairAfter())
	case unfinished >= 0:
		return fmt.Sprintf("%s has not finished moving off %s, which cannot be removed until then; "+
			"the move ends only when every member of %[1]s answers, so bring back or replace any that is silent",
			p.m.Groups[unfinished].Name, name)
	case held:
		return fmt.Sprintf("other nodes have taken the replicas of %s; "+
			"if it is gone for good, run `rootfence node remove %[1]s`", name)
	}
	return ""
}

// mayStillNeed reports that a move off the node is not yet durable, so that the node's removal would be refused.
func (p *planner) mayStillNeed(g *topology.Group, id topology.NodeID) bool {
	standing := p.Groups[g.ID]
	return slices.Contains(standing.Voters, id) || slices.Contains(g.Leaving, id) && !standing.Settled
}
