package authority

import (
	"slices"
	"sort"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// partitions returns, for each service, the partition that owns the slot in that service's layout.
func (m *machine) partitions(services []string, slot ident.Slot, layouts ident.Layouts) []uint32 {
	groups := make([]uint32, len(services))
	for i, service := range services {
		if added := layouts.Of(service); added != 0 {
			groups[i] = uint32(added)
			continue
		}
		route := m.routes.Get(service).Partitions
		groups[i] = route[sort.Search(len(route), func(i int) bool { return route[i].LastSlot >= uint32(slot) })].Group
	}
	return groups
}

func (m *machine) adoptedPartitions(a *pb.Adoption) []uint32 {
	return m.partitions(a.Spec.Services, ident.CarrierFromKey(a.Carrier).Home(), a.Layouts)
}

// bornPartitions returns the partitions of a carrier whose home is this shard.
func (m *machine) bornPartitions(carrier ident.Carrier, birth *pb.RootRecord) []uint32 {
	scope := m.manifests.ScopeAt(carrier.Birth, birth, carrier.Ordinal)
	return m.partitions(scope.Names(nil, birth.Services), carrier.Home(), birth.Layouts)
}

// routeOf returns the partitions that a service began with, which are none if the map lacks it.
func routeOf(m *topology.Map, service string) *pb.Route {
	route := &pb.Route{Service: service}
	for _, g := range m.Partitions(service) {
		if g.Layout == 0 {
			route.Partitions = append(route.Partitions,
				&pb.RoutePartition{Group: uint32(g.ID), LastSlot: uint32(g.Last)})
		}
	}
	return route
}

func hasPartition(m *topology.Map, service string, layout ident.Layout) bool {
	return slices.ContainsFunc(m.Partitions(service), func(g *topology.Group) bool { return g.Layout == layout })
}

// isBeingFounded reports that empty disks could still start anew a partition that the service began with.
func isBeingFounded(m *topology.Map, service string) bool {
	return slices.ContainsFunc(m.Partitions(service), func(g *topology.Group) bool {
		return g.Layout == 0 && g.Founders != nil
	})
}

func (m *machine) hasRoutes(services []string) bool {
	return all(services, func(service string) bool { return m.routes.Get(service) != nil })
}
