package topology

import (
	"fmt"
	"slices"
)

// Log returns the id of the Raft group that has the group's entries. That is its own id, unless it shares a log.
func (g *Group) Log() GroupID {
	if g.SharesLog() {
		return g.tenants[0].ID
	}
	return g.ID
}

// SharesLog reports that the group is a tenant of a shared log, even if it is the only one.
func (g *Group) SharesLog() bool { return g.tenants != nil }

// Tenants returns all the groups in this group's log, itself included, ascending by id. Do not change it.
func (g *Group) Tenants() []*Group {
	if g.SharesLog() {
		return g.tenants
	}
	return []*Group{g}
}

// LogOf is Group.Log for an id. A group that the map lacks is taken to have a log of its own.
func (m *Map) LogOf(id GroupID) GroupID {
	if g := m.groups[id]; g != nil {
		return g.Log()
	}
	return id
}

// findTenants checks that each shared log is named after its first tenant, and that all have the same members.
func (m *Map) findTenants() error {
	logOf, tenants := map[GroupID]GroupID{}, map[GroupID][]*Group{}
	for _, p := range m.Proto.GetGroups() {
		logOf[GroupID(p.Id)] = GroupID(p.Log)
	}
	for _, g := range m.Groups {
		log := logOf[g.ID]
		if log == 0 {
			continue
		}
		tenants[log] = append(tenants[log], g)
		switch first := tenants[log][0]; {
		case g.Kind != KindSink || g.Layout != 0:
			return fmt.Errorf("group %q shares a log, and is no partition that a service began with", g.Name)
		case first.ID != log:
			return fmt.Errorf("group %q is the first in log %d, and has another id", g.Name, log)
		case !slices.Equal(g.Members, first.Members) || !slices.Equal(g.Former, first.Former):
			return fmt.Errorf("groups %q and %q share a log, and have different members", first.Name, g.Name)
		}
	}
	for _, g := range m.Groups {
		g.tenants = tenants[logOf[g.ID]]
	}
	return nil
}
