package config

import (
	"cmp"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/declared"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// assumedCores stands in for a machine's cores when its description omits them.
const assumedCores = 8

// placer puts nodes on machines and replicas on nodes. Its choices depend on the description alone.
type placer struct {
	*Plan
	machines    []*machineLoad
	zoneLeaders map[string]int
}

type machineLoad struct {
	Machine
	nodes, leaders, ports int
}

type nodeLoad struct {
	*Placement
	machine           *machineLoad
	replicas, leaders int
}

func (p *Plan) place() error {
	d := &p.Description
	placer := &placer{Plan: p, zoneLeaders: map[string]int{}}
	for _, m := range d.Machines {
		m.Cores = cmp.Or(m.Cores, assumedCores)
		placer.machines = append(placer.machines, &machineLoad{Machine: m})
	}
	authority, err := placer.addNodes(topology.KindAuthority, topology.KindAuthority, d.AuthorityNodes)
	if err != nil {
		return err
	}
	for _, node := range authority {
		node.OperatorListen = placer.nextAddress(node.machine)
	}
	// The control group is nearly idle, so it counts towards no load,
	// and the node that leads the fewest shards leads it.
	control := slices.Clone(authority[:d.replicas()])
	slices.Reverse(control)
	placer.addGroup(&apiv1.Group{Name: topology.KindControl, Kind: topology.KindControl}, control)
	placer.addGroups(topology.KindAuthority, "", d.Shards, authority)

	if err := placer.addServices(authority); err != nil {
		return err
	}
	for _, g := range p.Map.Groups {
		var hosts []string
		for _, id := range g.Members {
			hosts = append(hosts, p.Nodes[id-1].Host)
		}
		if err := d.checkSpread(g.Name, hosts); err != nil {
			return err
		}
	}
	p.shareLogs()
	for _, node := range p.Nodes {
		services := len(node.Services)
		if node.Authority {
			services = len(d.Services)
		}
		node.Runtime = Runtime{TimerSlackMicros: timerSlackMicros, HugePages: services >= hugeHeapServices}
		if err := node.check(); err != nil {
			return fmt.Errorf("node %s: %w", node.Name, err)
		}
	}
	return nil
}

// checkSpread refuses five replicas that would not outlive two machines, or one zone.
func (d *Description) checkSpread(owner string, hosts []string) error {
	if d.replicas() == Replicas || len(d.Machines) == 1 {
		return nil
	}
	places, inZone := 0, map[string]int{}
	for _, m := range d.Machines {
		if slices.Contains(hosts, m.Host) && inZone[m.Zone] < d.replicas()/2 {
			inZone[m.Zone]++
			places++
		}
	}
	if places < d.replicas() {
		return fmt.Errorf("the %d replicas of %s need as many machines, at most %d in a zone, and have %d; "+
			"add machines, or leave replicas out", d.replicas(), owner, d.replicas()/2, places)
	}
	return nil
}

func (p *placer) addServices(authority []*nodeLoad) (err error) {
	d := &p.Description
	var shared *sharedNodes
	if first := slices.IndexFunc(d.Services, ServiceDescription.Shared); first >= 0 {
		if shared, err = p.addSharedNodes(d.Services[first].Name); err != nil {
			return err
		}
	}
	for _, s := range d.Services {
		if s.Shared() {
			p.addService(s, shared.nodes)
			p.addSharedGroups(s, shared)
			continue
		}
		pool := authority
		if !d.Colocate {
			if pool, err = p.addNodes(s.Name, s.Name, s.Nodes); err != nil {
				return err
			}
		} else if at := slices.IndexFunc(pool, func(n *nodeLoad) bool { return !n.machine.mayRun(s.Name) }); at >= 0 {
			return fmt.Errorf("colocate puts %s on the authority's nodes, and %s does not run it; "+
				"add it to that machine's runs, or leave out colocate", s.Name, pool[at].Host)
		}
		p.addService(s, pool)
		p.addGroups(topology.KindSink, s.Name, s.Partitions, pool)
	}
	return nil
}

// addNodes makes nodes on the machines that may run the owner, spread over zones, and then over machines.
func (p *placer) addNodes(name, owner string, count int) ([]*nodeLoad, error) {
	allowed := slices.DeleteFunc(slices.Clone(p.machines), func(m *machineLoad) bool { return !m.mayRun(owner) })
	if len(allowed) == 0 {
		return nil, fmt.Errorf("no machine runs %s; add it to some machines' runs", owner)
	}
	var pool []*nodeLoad
	inZone, onMachine := map[string]int{}, map[*machineLoad]int{}
	for i := range count {
		m := slices.MinFunc(allowed, func(a, b *machineLoad) int {
			// Past three zones, the rest of one group's worth needs machines of its own more than it needs even zones.
			if len(inZone) >= minZones && i < p.Description.replicas() && onMachine[a] != onMachine[b] {
				return onMachine[a] - onMachine[b]
			}
			return cmp.Or(
				inZone[a.Zone]-inZone[b.Zone],
				onMachine[a]-onMachine[b],
				(a.nodes+1)*b.Cores-(b.nodes+1)*a.Cores,
			)
		})
		inZone[m.Zone]++
		onMachine[m]++
		node := p.addNode(fmt.Sprintf("%s-%d", name, i), m)
		node.Authority = owner == topology.KindAuthority
		pool = append(pool, node)
	}
	// A cluster on one machine is only a trial. One on several must really survive the loss of a zone.
	if len(p.machines) > 1 && len(inZone) < minZones {
		return nil, fmt.Errorf("the machines that run %s are in only %d of the %d zones that it takes to outlive "+
			"one; add machines, or leave out the zones so that each machine is its own",
			owner, len(inZone), minZones)
	}
	return pool, nil
}

func (p *placer) addNode(name string, m *machineLoad) *nodeLoad {
	d := &p.Description
	m.nodes++
	node := &Placement{Host: m.Host, Settings: Settings{
		Version:         Version,
		WrittenBy:       topology.HighestVersion,
		ID:              topology.NodeID(len(p.Nodes) + 1),
		Name:            name,
		DataDir:         filepath.Join(d.DataDir, name),
		Listen:          p.nextAddress(m),
		PeerListen:      p.nextAddress(m),
		PeerProxy:       d.PeerProxy,
		Archive:         d.Archive,
		LedgerMemoryMiB: d.LedgerMemoryMiB,
	}}
	if !filepath.IsAbs(node.DataDir) {
		node.DataDir = filepath.Join("..", "..", node.DataDir)
	}
	if d.TLS || !limits.IsLoopback(m.Host) {
		node.TLS = &ClientTLS{}
	}
	p.Nodes = append(p.Nodes, node)
	p.Map.Nodes = append(p.Map.Nodes, &apiv1.Node{
		Id: uint64(node.ID), Name: name, Zone: m.Zone, Url: node.url(node.Listen),
		PeerAddress: node.address(node.PeerListen),
	})
	return &nodeLoad{Placement: node, machine: m}
}

// listenHost returns what a node on the host listens on. A name may not resolve to the
// machine's own interface on the machine itself, so a named host listens on all of them.
func listenHost(host string) string {
	if net.ParseIP(host) == nil && !limits.IsLoopback(host) {
		return ""
	}
	return host
}

// nextAddress returns a free address to listen on.
func (p *placer) nextAddress(m *machineLoad) string {
	m.ports++
	return net.JoinHostPort(listenHost(m.Host), strconv.Itoa(p.Description.FirstPort+m.ports-1))
}

func (p *placer) addService(s ServiceDescription, pool []*nodeLoad) {
	entry, _ := s.Entry() // The description has been checked.
	declared.Renew(entry.GetDeclarations())
	p.Map.Services = append(p.Map.Services, entry)
	p.Secrets.Signing[s.Name] = newKeyList(random(secretSize))
	for _, node := range pool {
		hosted := s.hosted()
		if s.Listener {
			hosted.Listen = p.nextAddress(node.machine)
		}
		if s.Shared() && len(node.Services) < MaxClientPorts {
			hosted.ClientListen = p.nextAddress(node.machine)
		}
		node.Services = append(node.Services, hosted)
	}
}

// addGroups splits the slots among the shards, or among one service's partitions.
func (p *placer) addGroups(kind, service string, count int, pool []*nodeLoad) {
	// All leaders come first. Chosen among each group's members, they can miss a node altogether.
	leaders := make([]*nodeLoad, count)
	for i := range leaders {
		leaders[i] = p.chooseLeader(pool)
	}
	for i, leader := range leaders {
		p.addGroup(groupOf(kind, service, i, count), p.chooseMembers(leader, pool))
	}
}

func (p *placer) chooseLeader(pool []*nodeLoad) *nodeLoad {
	leader := slices.MinFunc(pool, func(a, b *nodeLoad) int {
		return cmp.Or(
			a.leaders-b.leaders,
			p.zoneLeaders[a.machine.Zone]-p.zoneLeaders[b.machine.Zone],
			a.machine.leaders-b.machine.leaders,
		)
	})
	leader.leaders++
	leader.replicas++
	leader.machine.leaders++
	p.zoneLeaders[leader.machine.Zone]++
	return leader
}

// chooseMembers returns the leader, and then the least busy nodes of other machines and zones.
func (p *placer) chooseMembers(leader *nodeLoad, pool []*nodeLoad) []*nodeLoad {
	members, rest, inZone := []*nodeLoad{leader}, slices.Clone(pool), map[string]int{}
	onMachine := map[*machineLoad]int{}
	for len(members) < p.Description.replicas() {
		newest := members[len(members)-1]
		inZone[newest.machine.Zone]++
		onMachine[newest.machine]++
		rest = slices.DeleteFunc(rest, func(n *nodeLoad) bool { return n == newest })
		next := slices.MinFunc(rest, func(a, b *nodeLoad) int {
			return cmp.Or(onMachine[a.machine]-onMachine[b.machine],
				inZone[a.machine.Zone]-inZone[b.machine.Zone], a.replicas-b.replicas)
		})
		next.replicas++
		members = append(members, next)
	}
	return members
}

func (p *placer) addGroup(group *apiv1.Group, members []*nodeLoad) {
	group.Id = uint32(len(p.Map.Groups) + 1)
	for _, node := range members {
		group.Members = append(group.Members, uint64(node.ID))
	}
	p.Map.Groups = append(p.Map.Groups, group)
}

// MaxClientPorts of a shared node's services have a client port of their own. Calls to the others name their service.
const MaxClientPorts = 64

// hugeHeapServices in one process make a heap so large that huge pages save more than their slow faults cost.
// An authority node counts all the cluster's services.
const hugeHeapServices = 4

// timerSlackMicros lets the threads of a node wake together, which saves about a tenth of its CPU.
const timerSlackMicros = 500
