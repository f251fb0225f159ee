package config

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// PartitionsPerTrio is how many partitions a service has by default on each trio of shared sink nodes.
const PartitionsPerTrio = 3

// PartitionsOfALoneService takes its place when a service has those nodes to itself. Three partitions would
// then be full while most cores were idle. See journal/drawn-fleets-on-shared-sinks.md.
const PartitionsOfALoneService = 2 * PartitionsPerTrio

// StockHandlers are those that `rootfence serve` implements. Its atomic ones are all service.Partitionable.
var StockHandlers = []string{"http", "upstream", "upstream-unresolved", "payments", "tickets", "generic"}

// ownCode reports whether only a program that embeds the node can run the service.
func (s ServiceDescription) ownCode() bool {
	if s.Handler == "" {
		return !s.External || s.Listener || s.Upstream != ""
	}
	return !slices.Contains(StockHandlers, s.Handler)
}

// Shared reports whether a service of a plan runs on the shared sink nodes. Any other has a count of its own nodes.
func (s ServiceDescription) Shared() bool { return s.Nodes == 0 }

// fillInServices decides which services share the sink nodes, and how many nodes and partitions each has.
func (d *Description) fillInServices() {
	var willing []string
	for _, s := range d.Services {
		if !d.Colocate && !s.Isolated && s.Nodes == 0 && !s.ownCode() {
			willing = append(willing, s.Name)
		}
	}
	machines := slices.DeleteFunc(slices.Clone(d.Machines), func(m Machine) bool {
		return !slices.ContainsFunc(willing, m.mayRun)
	})
	// A service that is kept off one of those machines cannot be in the process that each of them runs.
	sharing := slices.DeleteFunc(willing, func(name string) bool {
		return slices.ContainsFunc(machines, func(m Machine) bool { return !m.mayRun(name) })
	})
	if len(sharing) > 0 {
		d.SinkNodes = cmp.Or(d.SinkNodes, max(d.replicas(), len(machines)))
	}
	perTrio := PartitionsPerTrio
	if len(sharing) == 1 {
		perTrio = PartitionsOfALoneService
	}
	for i := range d.Services {
		s := &d.Services[i]
		partitions := min(perTrio*d.replicas()/Replicas*d.trios(d.SinkNodes), limits.PartitionsPerService)
		if !slices.Contains(sharing, s.Name) {
			if d.Colocate {
				s.Nodes = cmp.Or(s.Nodes, d.AuthorityNodes)
			}
			s.Nodes = cmp.Or(s.Nodes, d.replicas())
			partitions = d.trios(s.Nodes)
		}
		if s.ownCode() && !s.External {
			partitions = 1 // Its roots may share state, which a second partition would not see.
		}
		s.Partitions = cmp.Or(s.Partitions, partitions)
	}
}

// trios returns the fewest groups that give each of the nodes a replica.
// With five replicas, a "trio" has five nodes, and as many more partitions.
func (d *Description) trios(nodes int) int { return max(1, (nodes+d.replicas()-1)/d.replicas()) }

// sharedNodes are the sink nodes that host several services. Each trio has the same slots of every service, so
// the machines' loads are even whatever the services' are, and all the fences of a revoke go to one trio.
type sharedNodes struct {
	nodes []*nodeLoad
	trios [][]*nodeLoad
	// nextTrio and nextLeader, by trio, spread the services that have too few partitions to cover them all.
	nextTrio   int
	nextLeader []int
}

// addSharedNodes makes them on the machines that may run the service, which every other that shares them may too.
func (p *placer) addSharedNodes(service string) (*sharedNodes, error) {
	nodes, err := p.addNodes(topology.KindSink, service, p.Description.SinkNodes)
	if err != nil {
		return nil, err
	}
	shared := &sharedNodes{nodes: nodes, nextLeader: make([]int, p.Description.trios(len(nodes)))}
	for range shared.nextLeader {
		first := slices.MinFunc(nodes, func(a, b *nodeLoad) int { return a.replicas - b.replicas })
		first.replicas++
		shared.trios = append(shared.trios, p.chooseMembers(first, nodes))
	}
	return shared, nil
}

// addSharedGroups places a service's partitions on the trios, in the order of their slots.
func (p *placer) addSharedGroups(s ServiceDescription, shared *sharedNodes) {
	count, replicas := len(shared.trios), p.Description.replicas()
	firstTrio := 0
	if s.Partitions < count {
		firstTrio = shared.nextTrio
		shared.nextTrio++
	}
	// Where every node can lead equally many, one node leads a slot's partitions of all services.
	even := s.Partitions%(count*replicas) == 0
	for i := range s.Partitions {
		at := (firstTrio + i*count/s.Partitions) % count
		trio, leader := shared.trios[at], i%replicas
		if !even {
			leader = shared.nextLeader[at] % replicas
			shared.nextLeader[at]++
		}
		p.addGroup(groupOf(topology.KindSink, s.Name, i, s.Partitions), slices.Concat(trio[leader:], trio[:leader]))
	}
}

// shareLogs puts the shared services' partitions that have the same slots and members into one log. It is only for
// a cluster that has no disks yet. A service with its own code is never shared, so slow code holds up no neighbor.
func (p *Plan) shareLogs() {
	shared, logs := map[string]bool{}, map[string]uint32{}
	for _, s := range p.Description.Services {
		shared[s.Name] = s.Shared()
	}
	for _, g := range p.Map.Groups {
		if g.Log = 0; shared[g.Service] && !g.Added {
			place := fmt.Sprint(g.FirstSlot, g.LastSlot, g.Members)
			logs[place] = cmp.Or(logs[place], g.Id)
			g.Log = logs[place]
		}
	}
}

// groupOf returns one of the count shards, or partitions of a service, without members.
func groupOf(kind, service string, i, count int) *apiv1.Group {
	first, last := topology.Range(i, count)
	return &apiv1.Group{
		Name: fmt.Sprintf("%s.%d", cmp.Or(service, kind), i), Kind: kind, Service: service,
		FirstSlot: uint32(first), LastSlot: uint32(last),
	}
}
