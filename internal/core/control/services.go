package control

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/declared"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

const minReplicas = 3

// replicas returns the size of a new group, which is that of the cluster's first.
func (d *draft) replicas() int {
	first := find(d.Map.Groups, func(g *apiv1.Group) bool { return g.Kind == topology.KindControl })
	return max(minReplicas, len(first.GetMembers()))
}

// service returns nil for one that was removed.
func (d *draft) service(name string) *apiv1.Service {
	return find(d.Map.Services, func(s *apiv1.Service) bool { return s.Name == name && !s.Removed })
}

func (d *draft) renewsReads() bool { return d.Map.ClusterVersion >= uint32(topology.EighthVersion) }

func (d *draft) addService(add *apiv1.AddServiceRequest) (*apiv1.AuditEvent, error) {
	name, partitions := add.GetService().GetName(), int(max(add.GetPartitions(), 1))
	if err := limits.NewService(name); err != nil {
		return nil, err
	}
	if d.wasRemoved(name) {
		return nil, topology.ErrRemoved(name)
	}
	if err := limits.Count("partitions", partitions, limits.PartitionsPerService); err != nil {
		return nil, err
	}
	groups, err := d.partitionsFor(add, partitions)
	if err != nil {
		return nil, err
	}
	declarations, err := declared.For(add.Service.External, add.Service.Declarations)
	if err != nil {
		return nil, err
	}
	old := d.service(name)
	if d.renewsReads() && !declared.ReadsAreOld(old.GetDeclarations()) {
		declared.Renew(declarations)
	}
	if old != nil {
		existing, _ := topology.SplitAdded(d.partitionsOf(name))
		sameMembers := func(a, b *apiv1.Group) bool { return slices.Equal(a.Members, b.Members) }
		same := old.External == add.Service.External && proto.Equal(old.Declarations, declarations)
		if same && slices.EqualFunc(existing, groups, sameMembers) {
			return nil, nil
		}
		return nil, reason.Invalid.Errorf("the service %q exists with another way of committing, "+
			"or other declarations, partitions or nodes; choose another name", name)
	}
	if err := limits.Count("groups", len(d.Map.Groups)+len(groups), limits.Groups); err != nil {
		return nil, err
	}
	added := &apiv1.Service{Name: name, External: add.Service.External, Declarations: declarations}
	d.Map.Services = append(d.Map.Services, added)
	d.Map.Groups = append(d.Map.Groups, groups...)
	detail := fmt.Sprintf("external: %t, partitions: %d, nodes: %s",
		added.External, len(groups), cmp.Or(strings.Join(add.Nodes, ", "), "those of "+add.Beside))
	if declarations != nil {
		detail += "; declared: " + declared.Spell(declarations)
	}
	return &apiv1.AuditEvent{Action: "add-service", Target: name, Detail: detail}, nil
}

func (d *draft) partitionsFor(add *apiv1.AddServiceRequest, count int) ([]*apiv1.Group, error) {
	if add.Beside != "" {
		return d.partitionsBeside(add)
	}
	nodes, err := d.distinctNodes(add.Nodes)
	if err != nil {
		return nil, err
	}
	return d.newPartitions(add.Service.Name, count, nodes), nil
}

func (d *draft) declare(request *apiv1.DeclareRequest) (*apiv1.AuditEvent, error) {
	service := d.service(request.GetService())
	if service == nil {
		return nil, reason.NotFound.Errorf("no service is named %.60q; `rootfence status` shows them",
			request.GetService())
	}
	settings := FindSettings(d.ControlState, service.Name)
	place := cmp.Or(declared.Place(settings.GetUpstream()), d.toolServersPlace(service.Name))
	// After a restore the declarations may be about an upstream that has not been set again.
	present := declared.Move(service.Declarations, place, place)
	wanted := &apiv1.Declarations{}
	if request.Add {
		proto.Merge(wanted, present)
	}
	proto.Merge(wanted, request.Declarations)
	declarations, err := declared.For(service.External, wanted)
	if d.renewsReads() && (request.Declarations.GetReadsHaveNoEffects() || !declared.ReadsAreOld(present)) {
		declared.Renew(declarations)
	}
	if err == nil && present.GetUpstream() != "" {
		declarations = cmp.Or(declarations, &apiv1.Declarations{})
		if declarations.Upstream = present.Upstream; request.Add {
			declarations.Former = present.Former
		}
	}
	if err != nil || proto.Equal(service.Declarations, declarations) {
		return nil, err
	}
	if err := checkAccepted(declarations, settings); err != nil {
		return nil, err
	}
	detail := fmt.Sprintf("%s (before: %s)", declared.Spell(declarations), declared.Spell(service.Declarations))
	service.Declarations = declarations
	return &apiv1.AuditEvent{Action: "declare", Target: service.Name, Detail: detail}, nil
}

func (d *draft) distinctNodes(names []string) ([]uint64, error) {
	if len(names) < d.replicas() {
		return nil, reason.Invalid.Errorf("a service needs at least %d nodes, one for each replica, "+
			"and %d were named; name more", d.replicas(), len(names))
	}
	var ids []uint64
	for _, name := range names {
		n, err := d.liveNode(name)
		if err != nil {
			return nil, err
		}
		if slices.Contains(ids, n.Id) {
			return nil, reason.Invalid.Errorf("node %q is named twice; name each node once", name)
		}
		ids = append(ids, n.Id)
	}
	return ids, nil
}

func (d *draft) lastGroupID() (id uint32) {
	for _, g := range d.Map.Groups {
		id = max(id, g.Id)
	}
	return id
}

// newPartitions starts one node further for each partition, to spread the leaders.
func (d *draft) newPartitions(service string, count int, nodes []uint64) []*apiv1.Group {
	lastID, groups := d.lastGroupID(), make([]*apiv1.Group, count)
	for i := range groups {
		first, last := topology.Range(i, count)
		groups[i] = &apiv1.Group{
			Id: lastID + 1 + uint32(i), Name: fmt.Sprintf("%s.%d", service, i), Kind: topology.KindSink,
			Service: service, FirstSlot: uint32(first), LastSlot: uint32(last),
		}
		groups[i].Members = d.acrossZones(slices.Concat(nodes[i%len(nodes):], nodes[:i%len(nodes)]))
	}
	return groups
}

// acrossZones takes the first nodes for a partition, and passes over one whose zone it has if there is another.
func (d *draft) acrossZones(nodes []uint64) (members []uint64) {
	zones, taken := d.zones(), map[string]int{}
	for len(members) < d.replicas() {
		best := slices.MinFunc(nodes, func(a, b uint64) int { return taken[zones[a]] - taken[zones[b]] })
		taken[zones[best]]++
		members, nodes = append(members, best), slices.DeleteFunc(nodes, func(id uint64) bool { return id == best })
	}
	return members
}

func (d *draft) zones() map[uint64]string {
	zones := map[uint64]string{}
	for _, n := range d.Map.Nodes {
		zones[n.Id] = n.Zone
	}
	return zones
}
