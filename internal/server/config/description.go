package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"

	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// Every group has Replicas members, or MoreReplicas if the description says so.
const (
	Replicas     = 3
	MoreReplicas = 5
)

// minZones is how many zones it takes to outlive one.
const minZones = 3

// The defaults of a Description.
const (
	DefaultShards          = 4
	maxDefaultAuthority    = 12
	defaultFirstPort       = 7400
	defaultLeaseMs         = 3000
	defaultLedgerMemoryMiB = 256
)

// The limits of a Description.
const (
	lastPort    = 65535
	maxNodes    = 2000
	maxShards   = 1024
	maxServices = 1250
	maxCores    = 4096
	maxMiB      = 1 << 20
	maxManifest = 100_000
)

// Description is the short account of a cluster from which everything else is generated.
type Description struct {
	Version  int       `json:"version"`
	Machines []Machine `json:"machines"`
	// DataDir gets a directory for each node. A relative one starts at the output directory.
	DataDir string `json:"dataDir"`
	// FirstPort starts the run of ports that each host's nodes take.
	FirstPort int `json:"firstPort,omitzero"`
	// TLS protects client ports on loopback too. Others always have it.
	TLS       bool   `json:"tls,omitzero"`
	PeerProxy string `json:"peerProxy,omitempty"`

	// Replicas is the number of members of every group. With five, a group serves with two members gone, and with one
	// gone a second may lose its power or its disk. It is three by default, since five need five machines, and two
	// thirds more disk and replication. Choose five where nobody is on call. See journal/a-pass-from-the-leader.md.
	Replicas int `json:"replicas,omitzero"`

	AuthorityNodes int                  `json:"authorityNodes,omitzero"`
	Shards         int                  `json:"shards,omitzero"`
	Services       []ServiceDescription `json:"services"`
	// SinkNodes counts the processes that the services share.
	SinkNodes int `json:"sinkNodes,omitzero"`
	// Edges counts the edges that the services share, and those of each isolated one. The default is one a machine.
	Edges *int `json:"edges,omitzero"`
	// EdgeURL is that of a load balancer in front of the shared edges.
	EdgeURL string `json:"edgeUrl,omitempty"`
	// Colocate puts every partition on the authority's nodes, so that three processes make a cluster. The storm then
	// took 72 µs an effect, where three processes for each service took 78. It is off since the process that agents
	// flood would hold the keys that mint tokens. Turn it on for a trial or a small cluster whose services all trust
	// each other. See journal/shared-sinks.md.
	Colocate bool `json:"colocate,omitzero"`
	// LeaderZones has the zones in which leaders should run, the best first. Callers in the first then cross no region
	// but to commit. It is empty by default, since leaders that are spread use every machine's cores. Set it when
	// zones are far apart and most callers are in one. See journal/leader-zones.md.
	LeaderZones []string `json:"leaderZones,omitempty"`
	// Archive is where history goes. Without one, nothing is ever deleted.
	Archive *Archive `json:"archive,omitzero"`

	LeaseMs         int `json:"leaseMs,omitzero"`
	ManifestLimit   int `json:"manifestLimit,omitzero"`
	LedgerMemoryMiB int `json:"ledgerMemoryMiB,omitzero"`
}

// Machine is a computer that runs nodes.
type Machine struct {
	// Host is the name or address at which clients and other nodes reach it.
	Host string `json:"host"`
	// Zone is what fails together. The default is the machine alone.
	Zone string `json:"zone,omitempty"`
	// Cores weighs the machine's share of the nodes, and theirs of its cores.
	Cores int `json:"cores,omitzero"`
	// Runs limits it to the nodes of these services, or of "authority".
	Runs []string `json:"runs,omitempty"`
}

func (m Machine) mayRun(owner string) bool { return len(m.Runs) == 0 || slices.Contains(m.Runs, owner) }

// ServiceDescription is a protected service.
type ServiceDescription struct {
	Name     string `json:"name"`
	External bool   `json:"external,omitzero"`
	Handler  string `json:"handler,omitempty"`
	Upstream string `json:"upstream,omitempty"`
	// CredentialFile is a path on the service's machines. It is not read or copied here.
	CredentialFile string `json:"credentialFile,omitempty"`
	Resolver       string `json:"resolver,omitempty"`
	Proxy          *Proxy `json:"proxy,omitempty"`
	// Listener gives the service a port of its own on each of its nodes, where its handler answers agents' HTTP. It is
	// off since other services need only the Sink API, and a port that nothing serves is one more to guard. The handler
	// "http" turns it on. Turn it on for code of your own that serves HTTP. See journal/near-misses.md.
	Listener bool `json:"listener,omitzero"`
	// Isolated gives it processes and keys of its own. So does a count of Nodes, or code that the program lacks.
	// It is off since the storm then takes 63 µs an effect, not 44. Turn it on if another service's crash or leaked
	// keys must not reach this one. See journal/shared-sinks.md and journal/version-4-figures.md.
	Isolated   bool `json:"isolated,omitzero"`
	Nodes      int  `json:"nodes,omitzero"`
	Partitions int  `json:"partitions,omitzero"`

	Declarations Declarations `json:"declarations,omitzero"`
}

// hosted returns the service as its nodes list it, without a port.
func (s ServiceDescription) hosted() Service {
	return Service{
		Name: s.Name, External: s.External, Handler: s.Handler, Upstream: s.Upstream,
		CredentialFile: s.CredentialFile, Resolver: s.Resolver, Proxy: s.Proxy,
	}
}

func (d *Description) replicas() int { return cmp.Or(d.Replicas, Replicas) }

// withDefaults returns a copy in which nothing is left to a default.
func (d Description) withDefaults() Description {
	d.Version = Version
	d.FirstPort = cmp.Or(d.FirstPort, defaultFirstPort)
	d.AuthorityNodes = cmp.Or(d.AuthorityNodes, d.defaultAuthorityNodes())
	d.Shards = cmp.Or(d.Shards, max(DefaultShards, d.AuthorityNodes))
	d.LeaseMs = cmp.Or(d.LeaseMs, defaultLeaseMs)
	d.ManifestLimit = cmp.Or(d.ManifestLimit, limits.Manifest)
	d.LedgerMemoryMiB = cmp.Or(d.LedgerMemoryMiB, defaultLedgerMemoryMiB)
	d.Machines, d.Services = slices.Clone(d.Machines), slices.Clone(d.Services)
	for i := range d.Machines {
		m := &d.Machines[i]
		m.Zone = cmp.Or(m.Zone, m.Host)
	}
	d.fillInServices()
	return d
}

// defaultAuthorityNodes spreads the work of spawns over the machines, with no more nodes than there are shards to lead.
// A colocated node holds every key, so there the fewest will do.
func (d *Description) defaultAuthorityNodes() (nodes int) {
	for _, m := range d.Machines {
		if m.mayRun(topology.KindAuthority) && !d.Colocate {
			nodes++
		}
	}
	return max(min(nodes, cmp.Or(d.Shards, maxDefaultAuthority)), d.replicas())
}

func (d *Description) check() error {
	if d.DataDir == "" || len(d.Machines) == 0 || len(d.Services) == 0 {
		return errors.New("dataDir, machines or services is missing; set all three")
	}
	if d.replicas() != Replicas && d.replicas() != MoreReplicas {
		return fmt.Errorf("replicas is %d; set it to %d or %d", d.Replicas, Replicas, MoreReplicas)
	}
	problems := []error{
		checkRange("firstPort", d.FirstPort, 1, lastPort),
		checkRange("authorityNodes", d.AuthorityNodes, d.replicas(), maxNodes),
		checkRange("shards", d.Shards, 1, maxShards),
		checkRange("leaseMs", d.LeaseMs, 200, 60_000),
		checkRange("manifestLimit", d.ManifestLimit, 1, maxManifest),
		checkRange("the number of machines", len(d.Machines), 1, maxNodes),
		checkRange("the number of services", len(d.Services), 1, maxServices),
	}
	problems = append(problems, checkPath("dataDir", d.DataDir), d.Archive.check())
	for i, m := range d.Machines[:min(len(d.Machines), maxNodes)] {
		problems = append(problems, checkSpelling(m, d.Machines[:i]))
	}
	var names []string
	nodes := d.AuthorityNodes + d.SinkNodes
	if slices.ContainsFunc(d.Services, ServiceDescription.Shared) {
		problems = append(problems, checkRange("sinkNodes", d.SinkNodes, d.replicas(), maxNodes))
	} else if d.SinkNodes != 0 {
		problems = append(problems, errors.New("sinkNodes is set, and no service would run on them; leave it out"))
	}
	for _, s := range d.Services {
		names = append(names, s.Name)
		_, badDeclarations := s.Entry()
		problems = append(problems, badDeclarations)
		problems = append(problems,
			s.hosted().checkSpelling(), s.checkHandler(),
			checkRange(fmt.Sprintf("nodes of %q", s.Name), cmp.Or(s.Nodes, d.replicas()), d.replicas(), maxNodes),
			checkRange(fmt.Sprintf("partitions of %q", s.Name), s.Partitions, 1, limits.PartitionsPerService))
		switch {
		case s.Name == topology.KindSink && !s.Shared() && d.SinkNodes != 0:
			problems = append(problems, fmt.Errorf("the nodes of %q would have the names of the shared ones; "+
				"choose another name", s.Name))
		case !d.Colocate:
			nodes += s.Nodes
		case s.Isolated:
			problems = append(problems, fmt.Errorf("%q is isolated, but colocate puts it on the authority's nodes; "+
				"leave out either", s.Name))
		case s.Nodes != d.AuthorityNodes:
			problems = append(problems, fmt.Errorf("%q sets nodes, but colocate puts it on the authority's; "+
				"set authorityNodes instead", s.Name))
		}
	}
	if err := errors.Join(append(problems, checkServiceNames(names))...); err != nil {
		return err
	}
	return errors.Join(checkRange("the number of nodes", nodes, 1, maxNodes), d.checkMachines(names))
}

var hostName = regexp.MustCompile(`^[a-zA-Z0-9]([a-zA-Z0-9.-]{0,251}[a-zA-Z0-9])?$`)

func (d *Description) checkMachines(services []string) error {
	for i, m := range d.Machines {
		if ip := net.ParseIP(m.Host); ip.IsUnspecified() || ip == nil && !hostName.MatchString(m.Host) {
			return fmt.Errorf("the host %q is not one that others can reach; write a name or an address, with no port",
				m.Host)
		}
		if slices.ContainsFunc(d.Machines[:i], func(other Machine) bool { return other.Host == m.Host }) {
			return fmt.Errorf("the host %q is listed twice; list each machine once", m.Host)
		}
		if first := d.Machines[0].Host; limits.IsLoopback(m.Host) != limits.IsLoopback(first) {
			return fmt.Errorf("%q and %q cannot reach each other, since only one is on loopback; "+
				"use each machine's network address", first, m.Host)
		}
		if err := errors.Join(limits.Text("the zone of "+m.Host, m.Zone, limits.Label),
			checkRange("cores of "+m.Host, m.Cores, 0, maxCores)); err != nil {
			return err
		}
		for _, name := range m.Runs {
			if name != topology.KindAuthority && !slices.Contains(services, name) {
				return fmt.Errorf(`%s runs %q, which is neither "authority" nor a listed service; check the spelling`,
					m.Host, name)
			}
		}
	}
	return nil
}
