package control

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// growService adds partitions until the service has as many as were asked for.
func (d *draft) growService(grow *apiv1.GrowServiceRequest) (*apiv1.AuditEvent, error) {
	name, wanted := grow.GetService(), int(grow.GetPartitions())
	if d.service(name) == nil {
		return nil, reason.NotFound.Errorf("no service is named %.60q; `rootfence status` shows them", name)
	}
	had := len(d.partitionsOf(name))
	switch {
	case wanted == had:
		return nil, nil
	case wanted < had:
		return nil, reason.Invalid.Errorf(
			"the service %q cannot go from %d partitions to %d, since none is ever removed; "+
				"give the number that it should have in all", name, had, wanted)
	}
	nodes, err := d.nodesToGrowOn(grow)
	if err := cmp.Or(err, limits.Count("partitions", wanted, limits.PartitionsPerService),
		limits.Count("groups", len(d.Map.Groups)+wanted-had, limits.Groups)); err != nil {
		return nil, err
	}
	var added []string
	for number := had; number < wanted; number++ {
		members := d.leastBusy(name, nodes)
		g := &apiv1.Group{
			Id: d.lastGroupID() + 1, Name: fmt.Sprintf("%s.%d", name, number), Kind: topology.KindSink, Service: name,
			LastSlot: uint32(ident.LastSlot), Added: true, Members: members, Founders: slices.Clone(members),
		}
		d.Map.Groups, added = append(d.Map.Groups, g), append(added, g.Name)
	}
	detail := fmt.Sprintf("partitions: %d, added: %s", wanted, strings.Join(added, ", "))
	return &apiv1.AuditEvent{Action: "grow-service", Target: name, Detail: detail}, nil
}

func (d *draft) partitionsOf(service string) []*apiv1.Group {
	return slices.DeleteFunc(slices.Clone(d.Map.Groups), func(g *apiv1.Group) bool { return g.Service != service })
}

// nodesToGrowOn returns those that were named, or else those that hold the service's partitions.
func (d *draft) nodesToGrowOn(grow *apiv1.GrowServiceRequest) ([]uint64, error) {
	if len(grow.Nodes) > 0 {
		return d.distinctNodes(grow.Nodes)
	}
	var nodes []uint64
	for _, g := range d.partitionsOf(grow.Service) {
		nodes = append(nodes, g.Members...)
	}
	slices.Sort(nodes)
	return slices.Compact(nodes), nil
}

// leastBusy chooses a new partition's members: in different zones if it can, and then those with the fewest
// of the service's replicas. The first, which is to lead, is the one that leads the fewest of its partitions.
func (d *draft) leastBusy(service string, nodes []uint64) (members []uint64) {
	holds, leads, zones, taken := map[uint64]int{}, map[uint64]int{}, d.zones(), map[string]int{}
	for _, g := range d.partitionsOf(service) {
		leads[g.Members[0]]++
		for _, id := range g.Members {
			holds[id]++
		}
	}
	for left := slices.Clone(nodes); len(left) > 0 && len(members) < d.replicas(); {
		best := slices.MinFunc(left, func(a, b uint64) int {
			return cmp.Or(taken[zones[a]]-taken[zones[b]], holds[a]-holds[b], leads[a]-leads[b])
		})
		taken[zones[best]]++
		members, left = append(members, best), slices.DeleteFunc(left, func(id uint64) bool { return id == best })
	}
	slices.SortStableFunc(members, func(a, b uint64) int { return leads[a] - leads[b] })
	return members
}

// founded ends the time in which a group's members may start it from empty disks.
// It needs no key: it comes from a shard that has heard from the group's leader.
func (r *role) founded(request *pb.Founded, reply replica.Answer[*pb.Empty]) {
	entry := &pb.ControlEntry{}
	named := func(g *apiv1.Group) bool { return g.Id == request.Group }
	if len(find(r.proposed.Map.Groups, named).GetFounders()) > 0 {
		next := proto.CloneOf(r.proposed)
		next.Version++
		next.Map.Version++
		find(next.Map.Groups, named).Founders = nil
		entry.State, r.proposed = next, next
	}
	r.propose(entry, func() { reply(&pb.Empty{}, nil) })
}
