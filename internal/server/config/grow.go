package config

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/base/filelock"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// EditPlan reads a plan, and keeps other editors out until done is called. Two at once could lose a key.
func EditPlan(dir string) (plan *Plan, done func() error, err error) {
	secrets, err := os.Open(filepath.Join(dir, SecretsDir))
	if err != nil {
		return nil, nil, err
	}
	lock, err := filelock.Take(secrets)
	if err != nil {
		return nil, nil, fmt.Errorf("another command is changing %s (%w); wait for it to finish", dir, err)
	}
	if plan, err = ReadPlan(dir); err == nil {
		err = plan.CheckTrustFile(dir)
	}
	if err != nil {
		return nil, nil, errors.Join(err, lock.Close())
	}
	return plan, lock.Close, nil
}

// Newcomer is a node that is planned, and that the cluster has yet to give an id.
type Newcomer struct {
	*Placement
	// Entry is what the cluster map needs to know of it.
	Entry *apiv1.Node
	// like names the node whose settings it has, if any.
	like string
}

// Site is where a newcomer runs. With no Port it takes the ports after the host's last.
type Site struct {
	Host, Zone string
	Port       int
	// OperatorPort, if set, is the operator port of an authority node that is relocated.
	OperatorPort int
}

// Node returns the node with that name, or nil.
func (p *Plan) Node(name string) *Placement {
	if at := slices.IndexFunc(p.Nodes, func(n *Placement) bool { return n.Name == name }); at >= 0 {
		return p.Nodes[at]
	}
	return nil
}

// AddLike plans a node with the settings in another's node.json. Its site defaults to that node's.
func (p *Plan) AddLike(dir, name, like string, site Site) (Newcomer, error) {
	if p.Node(like) == nil {
		return Newcomer{}, fmt.Errorf("no node is named %q; `rootfence status` shows the names", like)
	}
	var model Settings
	if err := ReadJSON(SettingsPath(dir, like), &model); err != nil {
		return Newcomer{}, err
	}
	site.Host = cmp.Or(site.Host, p.Node(like).Host)
	node, err := p.addNewcomer(name, site, model)
	node.like = like
	return node, err
}

// AddService plans the nodes of a new service, one on each host, with ports from firstPort if that is set.
func (p *Plan) AddService(s ServiceDescription, hosts []string, firstPort int) ([]Newcomer, error) {
	if err := errors.Join(
		limits.NewService(s.Name), s.checkHandler(),
		checkRange("partitions", s.Partitions, 1, limits.PartitionsPerService),
	); err != nil {
		return nil, err
	}
	if len(hosts) == 0 {
		hosts = p.authorityHosts()
	}
	s.Nodes = len(hosts)
	if at := slices.IndexFunc(
		p.Description.Services,
		func(old ServiceDescription) bool { return old.Name == s.Name },
	); at < 0 {
		if _, resumed := p.Secrets.Signing[s.Name]; !resumed {
			p.Secrets.Signing[s.Name] = newKeyList(random(secretSize))
		}
		p.Description.Services = append(p.Description.Services, s)
	} else if !reflect.DeepEqual(p.Description.Services[at], s) ||
		p.Node(s.Name+"-0") == nil {
		return nil, fmt.Errorf("the service %q exists; choose another name", s.Name)
	}

	model := Settings{
		Services:  []Service{s.hosted()},
		PeerProxy: p.Description.PeerProxy, LedgerMemoryMiB: p.Description.LedgerMemoryMiB,
	}
	model.Runtime = Runtime{TimerSlackMicros: timerSlackMicros}
	portsEach := 2
	if s.Listener {
		model.Services[0].Listen, portsEach = "assigned with the node's other ports", 3
	}
	var nodes []Newcomer
	onHost, zones := map[string]int{}, map[string]bool{}
	for i, host := range hosts {
		site := Site{Host: host}
		if firstPort != 0 {
			site.Port = firstPort + onHost[host]*portsEach
		}
		node, err := p.addNewcomer(fmt.Sprintf("%s-%d", s.Name, i), site, model)
		if err != nil {
			return nil, err
		}
		onHost[host]++
		nodes, zones[node.Entry.Zone] = append(nodes, node), true
	}
	if len(nodes) < p.Description.replicas() || len(p.Description.Machines) > 1 && len(zones) < minZones {
		return nil, fmt.Errorf("a service needs %d nodes, in %d zones unless the cluster has one machine, "+
			"and these hosts give %d in %d; name a host for each node",
			p.Description.replicas(), minZones, len(nodes), len(zones))
	}
	return nodes, p.Description.checkSpread(s.Name, hosts)
}

// authorityHosts returns the hosts of the first authority nodes, which are in different zones if any are.
func (p *Plan) authorityHosts() []string {
	var hosts []string
	for _, n := range p.Nodes {
		if n.Authority && len(hosts) < p.Description.replicas() {
			hosts = append(hosts, n.Host)
		}
	}
	return hosts
}

// addNewcomer gives the same node each time, so a command that was interrupted can be run again.
func (p *Plan) addNewcomer(name string, site Site, model Settings) (Newcomer, error) {
	if old := p.Node(name); old != nil {
		entry, err := control.FindNode(p.Map, name)
		if err != nil || old.Host != site.Host || old.Authority != model.Authority ||
			!slices.EqualFunc(old.Services, model.Services, sameService) {
			return Newcomer{}, fmt.Errorf("a node named %q exists, on another host or with other services; "+
				"choose another name", name)
		}
		if port := old.ports()[0]; cmp.Or(site.Port, port) != port || cmp.Or(site.Zone, entry.Zone) != entry.Zone {
			return Newcomer{}, fmt.Errorf("a node named %q exists, in the zone %q with ports from %d, and adding it "+
				"again changes neither; `rootfence node set-address` changes its ports", name, entry.Zone, port)
		}
		return Newcomer{Placement: old, Entry: entry}, nil
	}
	machine, err := p.machineAt(site)
	if err := errors.Join(err, limits.Name("the node's name", name)); err != nil {
		return Newcomer{}, err
	}
	// The placer changes the map that it is given, and the plan's own map may only come from the cluster.
	scratch := &placer{Plan: &Plan{Description: p.Description, Map: &apiv1.ClusterMap{}}}
	node := scratch.addNode(name, machine).Placement
	node.Settings = model.withIdentityOf(node.Settings)
	node.Archive, node.MoveID = p.Description.Archive, p.MoveID
	for _, address := range node.serviceListeners() {
		*address = scratch.nextAddress(machine)
	}
	if node.Authority {
		node.OperatorListen = scratch.nextAddress(machine)
	}
	if err := node.check(); err != nil {
		return Newcomer{}, fmt.Errorf("node %s: %w", name, err)
	}
	p.Nodes = append(p.Nodes, node)
	return Newcomer{Placement: node, Entry: scratch.Map.Nodes[0]}, nil
}

// CheckPorts refuses newcomers that would listen where another node does. The map is the cluster's, since only
// that knows of every removal.
func (p *Plan) CheckPorts(m *apiv1.ClusterMap, newcomers ...Newcomer) error {
	for _, n := range newcomers {
		if err := p.checkAgainstEdges(n.Placement); err != nil {
			return err
		}
	}
	for _, other := range p.Nodes {
		if entry, err := control.FindNode(m, other.Name); err != nil || entry.Removed {
			continue
		}
		for _, n := range newcomers {
			if n.Name == other.Name || n.Host != other.Host {
				continue
			}
			for _, port := range n.ports() {
				if slices.Contains(other.ports(), port) {
					return fmt.Errorf("node %q already uses the port %d of %s, so %s could not start; "+
						"choose another --port", other.Name, port, n.Host, n.Name)
				}
			}
		}
	}
	return nil
}

// withIdentityOf returns the settings for another node, so that a new field is copied unless it is named here.
func (s Settings) withIdentityOf(node Settings) Settings {
	if s.WrittenBy == 0 {
		s.Runtime.MaxProcs = 0 // As in Load.
	}
	s.Version, s.WrittenBy, s.ID, s.Name, s.DataDir = node.Version, node.WrittenBy, node.ID, node.Name, node.DataDir
	s.Listen, s.PeerListen, s.OperatorListen = node.Listen, node.PeerListen, node.OperatorListen
	s.TLS, s.Services = cmp.Or(s.TLS, node.TLS), slices.Clone(s.Services)
	return s
}

// copyFiles gives a newcomer the files that its settings name in the directory of the node that it is like,
// and that node's secrets for webhooks and providers.
func (n Newcomer) copyFiles(dir string) error {
	paths := n.files()
	for _, pattern := range []string{"webhooks/*.secret", "providers/*.token"} {
		found, err := fs.Glob(os.DirFS(filepath.Join(dir, nodesDir, n.like)), pattern)
		if err != nil {
			return err
		}
		for i := range found {
			paths = append(paths, &found[i])
		}
	}
	for _, path := range paths {
		if n.like == "" || !filepath.IsLocal(*path) {
			continue
		}
		content, err := os.ReadFile(filepath.Join(dir, nodesDir, n.like, *path))
		if err == nil {
			err = writeFile(filepath.Join(dir, nodesDir, n.Name, *path), content)
		}
		// A file may be kept only on the nodes' machines.
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func sameService(a, b Service) bool {
	sameProxy := a.Proxy.Equal(b.Proxy)
	a.Listen, a.ClientListen, a.Proxy = b.Listen, b.ClientListen, b.Proxy
	return a == b && sameProxy
}

// machineAt returns the site's machine, ready to hand out its next port. It adds a new one to the description.
func (p *Plan) machineAt(site Site) (*machineLoad, error) {
	d := &p.Description
	at := slices.IndexFunc(d.Machines, func(m Machine) bool { return m.Host == site.Host })
	if at < 0 {
		added := Machine{Host: site.Host, Zone: cmp.Or(site.Zone, site.Host)}
		if err := checkSpelling(added, d.Machines); err != nil {
			return nil, err
		}
		at, d.Machines = len(d.Machines), append(d.Machines, added)
	}
	m := &machineLoad{Machine: d.Machines[at]}
	if site.Zone != "" && site.Zone != m.Zone {
		return nil, fmt.Errorf("%s is in the zone %q; leave the zone out", m.Host, m.Zone)
	}
	m.ports = cmp.Or(site.Port, p.nextPort(site.Host)) - d.FirstPort
	var services []string
	for _, s := range d.Services {
		services = append(services, s.Name)
	}
	return m, d.checkMachines(services)
}

func (p *Plan) nextPort(host string) int {
	next := p.Description.FirstPort
	for _, port := range p.portsOn(host, nil) {
		next = max(next, port+1)
	}
	return next
}

// Follow brings dir up to date with the cluster's map: it writes the newcomers'
// directories, and forgets the nodes that were removed.
func (p *Plan) Follow(dir string, m *apiv1.ClusterMap, newcomers ...Newcomer) error {
	p.Map = m
	p.Nodes = slices.DeleteFunc(p.Nodes, func(n *Placement) bool {
		entry, _ := control.FindNode(m, n.Name)
		n.ID = topology.NodeID(entry.GetId())
		return entry == nil || entry.Removed
	})
	if err := p.Save(dir); err != nil {
		return err
	}
	for _, n := range newcomers {
		// A whole directory may have been edited since. Its keys alone prove nothing, since SaveKeys writes those.
		lacks := func(name string) bool {
			_, err := os.Stat(filepath.Join(dir, nodesDir, n.Name, name))
			return err != nil
		}
		if !slices.ContainsFunc([]string{settingsFile, stateFile, keysFile}, lacks) {
			continue
		}
		if err := n.copyFiles(dir); err != nil {
			return err
		}
		if err := p.WriteNode(dir, n.Placement, control.JoiningState(m)); err != nil {
			return err
		}
	}
	return cmp.Or(p.relist(dir), p.writeEdges(dir))
}

// relist updates the nodes in cluster.json, and keeps all else that it says, such as a newer operator key.
func (p *Plan) relist(dir string) error {
	file, err := client.ReadClusterFile(ClusterFilePath(dir))
	if err != nil {
		return err
	}
	planned := p.ClusterFile(dir)
	for i, n := range planned.Nodes {
		if at := slices.IndexFunc(file.Nodes, sameEntry(n)); at >= 0 {
			planned.Nodes[i] = file.Nodes[at]
		}
	}
	for i, e := range planned.Edges {
		isSame := func(old client.ClusterEdge) bool { return old.Name == e.Name }
		if at := slices.IndexFunc(file.Edges, isSame); at >= 0 {
			planned.Edges[i] = file.Edges[at]
		}
	}
	file.Nodes, file.Edges = planned.Nodes, planned.Edges
	return WriteClusterFile(dir, file)
}
