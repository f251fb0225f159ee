// Package topology answers questions about the cluster map: which group owns a
// slot, and which nodes hold a group.
//
// A Map never changes. From one version to the next, groups are only added and
// keep their slots and their logs; only their members, founders and standbys, the nodes and the services'
// declarations and patterns change.
package topology

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
)

// GroupID names a replicated group.
type GroupID uint32

// NodeID names a node. It is the node's Raft id in every group.
type NodeID uint64

// Control is the group that replicates the map and the API keys.
const Control GroupID = 1

// The kinds of group.
const (
	KindControl   = "control"
	KindAuthority = "authority"
	KindSink      = "sink"
)

// Group is one replicated group.
type Group struct {
	ID          GroupID
	Name        string
	Kind        string
	Service     string
	External    bool
	First, Last ident.Slot
	// Layout is the group's id if it was added to a running service, and otherwise 0.
	Layout ident.Layout
	// Members should hold the group. The first is the preferred leader, unless Map.Succession says otherwise.
	Members []NodeID
	// Former members were moved out.
	Former []NodeID
	// Leaving are the former members that may still vote, or have the only whole copy.
	Leaving []NodeID
	// Founders may start the group from empty disks. There are none once it has had a leader.
	Founders []NodeID
	// Standbys may have got a replica from repair since this map. It gives one only to KnownStandbys.
	Standbys, KnownStandbys []NodeID

	// tenants is nil unless the group is in a shared log.
	tenants []*Group
}

// HasHad reports whether the node is a member, or was one.
func (g *Group) HasHad(node NodeID) bool {
	return slices.Contains(g.Members, node) || slices.Contains(g.Former, node)
}

// hosting says that a node has held a group of a service, or of KindAuthority.
type hosting struct {
	node  NodeID
	owner string
}

// Owns reports whether the slot is in the group's range.
func (g *Group) Owns(slot ident.Slot) bool { return g.First <= slot && slot <= g.Last }

// Takes reports whether this is the partition of a carrier that has the layout. No fence follows it to any other.
func (g *Group) Takes(layout ident.Layout, carrier ident.Carrier) bool {
	return layout == g.Layout && g.Owns(carrier.Home())
}

// Map is one version of the cluster map, indexed.
type Map struct {
	// Proto is the map as it travels. Do not change it.
	Proto *apiv1.ClusterMap
	// Groups is ascending by id, and Shards by slot.
	Groups, Shards []*Group

	groups     map[GroupID]*Group
	nodes      map[NodeID]*apiv1.Node
	partitions map[string][]*Group
	// bySlot has each service's layout 0.
	bySlot   map[string][]*Group
	hostings map[hosting]bool
	// members has the nodes that are a member of any group.
	members  map[NodeID]bool
	services map[string]*apiv1.Service
}

// New indexes a map, after checking that each slot has one shard, and one partition in each layout of a service.
func New(p *apiv1.ClusterMap) (*Map, error) {
	m := &Map{
		Proto: p, groups: map[GroupID]*Group{}, nodes: map[NodeID]*apiv1.Node{},
		partitions: map[string][]*Group{}, bySlot: map[string][]*Group{}, hostings: map[hosting]bool{},
		members: map[NodeID]bool{},
	}
	for _, n := range p.GetNodes() {
		if n.Id == 0 || m.nodes[NodeID(n.Id)] != nil {
			return nil, fmt.Errorf("node %q has the id %d, which is zero or taken", n.Name, n.Id)
		}
		m.nodes[NodeID(n.Id)] = n
	}
	for _, g := range p.GetGroups() {
		if err := m.add(g); err != nil {
			return nil, fmt.Errorf("group %q: %w", g.Name, err)
		}
	}
	slices.SortFunc(m.Groups, func(a, b *Group) int { return cmp.Compare(a.ID, b.ID) })
	if err := cmp.Or(m.findTenants(), sortAndCover("the authority", m.Shards)); err != nil {
		return nil, err
	}
	m.services = map[string]*apiv1.Service{}
	for _, s := range p.GetServices() {
		m.services[s.Name] = s
		if err := sortAndCover("service "+s.Name, m.bySlot[s.Name]); err != nil {
			return nil, err
		}
		m.partitions[s.Name] = slices.Clip(m.bySlot[s.Name])
	}
	for _, g := range m.Groups {
		if g.Layout != 0 {
			m.partitions[g.Service] = append(m.partitions[g.Service], g)
		}
	}
	return m, nil
}

func (m *Map) add(p *apiv1.Group) error {
	g := &Group{
		ID:      GroupID(p.Id),
		Name:    p.Name,
		Kind:    p.Kind,
		Service: p.Service,
		First:   ident.Slot(p.FirstSlot),
		Last:    ident.Slot(p.LastSlot),
	}
	if g.ID == 0 || m.groups[g.ID] != nil {
		return fmt.Errorf("its id %d is zero or taken", g.ID)
	}
	for _, id := range p.Members {
		if n := m.nodes[NodeID(id)]; n == nil || n.Removed || slices.Contains(g.Members, NodeID(id)) {
			return fmt.Errorf("member %d is unknown, removed or named twice", id)
		}
		g.Members = append(g.Members, NodeID(id))
	}
	if len(g.Members) == 0 {
		return fmt.Errorf("it has no members")
	}
	if p.Added {
		if g.Kind != KindSink || g.First != 0 || g.Last != ident.LastSlot {
			return fmt.Errorf("it is called added, and is no partition with every slot")
		}
		g.Layout = ident.Layout(g.ID)
	}
	switch g.Kind {
	case KindControl:
	case KindAuthority:
		m.Shards = append(m.Shards, g)
	case KindSink:
		at := slices.IndexFunc(m.Proto.Services, func(s *apiv1.Service) bool { return s.Name == g.Service })
		if at < 0 {
			return fmt.Errorf("its service %q is not listed", g.Service)
		}
		g.External = m.Proto.Services[at].External
		if !p.Added {
			m.bySlot[g.Service] = append(m.bySlot[g.Service], g)
		}
	default:
		return fmt.Errorf("its kind %q is unknown", g.Kind)
	}
	for _, id := range p.FormerMembers {
		g.Former = append(g.Former, NodeID(id))
	}
	for _, id := range p.Leaving {
		g.Leaving = append(g.Leaving, NodeID(id))
	}
	for _, id := range p.Founders {
		g.Founders = append(g.Founders, NodeID(id))
	}
	for _, s := range p.Standbys {
		if g.Standbys = append(g.Standbys, NodeID(s.GetNode())); s.GetKnown() {
			g.KnownStandbys = append(g.KnownStandbys, NodeID(s.Node))
		}
	}
	owner := KindAuthority
	if g.Kind == KindSink {
		owner = g.Service
	}
	for _, id := range slices.Concat(g.Members, g.Former) {
		m.hostings[hosting{id, owner}] = true
	}
	for _, id := range g.Members {
		m.members[id] = true
	}
	m.groups[g.ID] = g
	m.Groups = append(m.Groups, g)
	return nil
}

func sortAndCover(owner string, groups []*Group) error {
	slices.SortFunc(groups, func(a, b *Group) int { return cmp.Compare(a.First, b.First) })
	next := 0
	for _, g := range groups {
		if int(g.First) != next || g.Last < g.First {
			return fmt.Errorf("the groups of %s leave a gap or overlap at slot %d", owner, next)
		}
		next = int(g.Last) + 1
	}
	if next != int(ident.LastSlot)+1 {
		return fmt.Errorf("no group of %s owns slot %d", owner, next)
	}
	return nil
}

// Range returns the i-th of n even ranges of slots.
func Range(i, n int) (first, last ident.Slot) {
	const slots = int(ident.LastSlot) + 1
	return ident.Slot(i * slots / n), ident.Slot((i+1)*slots/n - 1)
}

// Lease returns how long an authority's answer keeps a sink's view current.
func (m *Map) Lease() time.Duration { return time.Duration(m.Proto.LeaseMs) * time.Millisecond }

// Group returns the group, or nil.
func (m *Map) Group(id GroupID) *Group { return m.groups[id] }

// Node returns the node, or nil.
func (m *Map) Node(id NodeID) *apiv1.Node { return m.nodes[id] }

// NodeName also has a word for a node that is newer than the map.
func (m *Map) NodeName(id NodeID) string {
	if n := m.Node(id); n != nil {
		return n.Name
	}
	return fmt.Sprintf("#%d", id)
}

// HasHosted reports whether the node is or was a member of a group of the owner: a service, or KindAuthority.
func (m *Map) HasHosted(node NodeID, owner string) bool { return m.hostings[hosting{node, owner}] }

// SharesSinks reports whether the service is a shared one whose nodes host the other service too.
func (m *Map) SharesSinks(service, other string) bool {
	partitions := m.Partitions(service)
	hostsOther := func(id NodeID) bool { return m.HasHosted(id, other) }
	return other != KindAuthority && len(partitions) > 0 && partitions[0].SharesLog() &&
		slices.ContainsFunc(partitions[0].Members, hostsOther)
}

// IsEmptied reports a node that has hosted the service, and whose replicas an operator has moved, as before a removal.
func (m *Map) IsEmptied(node NodeID, service string) bool {
	return m.HasHosted(node, service) && !m.members[node] && !m.nodes[node].GetTakesShare()
}

// Shard returns the authority shard that owns the slot.
func (m *Map) Shard(slot ident.Slot) *Group { return owner(m.Shards, slot) }

// Partitions returns all of a service's partitions, or nil for an unknown service.
// Layout 0 comes first, ascending by slot, and the added ones follow, oldest first.
func (m *Map) Partitions(service string) []*Group { return m.partitions[service] }

// Declarations returns what the service's owner has declared, or nil. Do not change it.
func (m *Map) Declarations(service string) *apiv1.Declarations {
	return m.services[service].GetDeclarations()
}

// Allowed returns the patterns of the calls that the service lets through, or nil for all. Do not change it.
func (m *Map) Allowed(service string) []string { return m.services[service].GetAllow() }

// Partition returns the partition of the service's layout 0 that owns the slot, or nil for an unknown service.
// A carrier may act in another layout: route its calls with PartitionIn.
func (m *Map) Partition(service string, slot ident.Slot) *Group {
	return owner(m.bySlot[service], slot)
}

// PartitionIn returns the service's partition that owns the slot in the layout, or nil if the map has none.
func (m *Map) PartitionIn(layout ident.Layout, service string, slot ident.Slot) *Group {
	if layout == 0 {
		return m.Partition(service, slot)
	}
	if g := m.groups[GroupID(layout)]; g != nil && g.Layout == layout && g.Service == service {
		return g
	}
	return nil
}

func owner(groups []*Group, slot ident.Slot) *Group {
	if len(groups) == 0 {
		return nil
	}
	return groups[sort.Search(len(groups), func(i int) bool { return groups[i].Last >= slot })]
}
