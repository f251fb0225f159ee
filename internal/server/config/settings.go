// Package config is what a node starts from, and the one generator that makes
// it for a whole cluster.
//
// A node's directory has three files, none of them in its data directory:
// node.json (settings, which an operator may edit), keys.json (only the secrets
// that this node needs) and state.json (the cluster map and API key hashes that
// it knows until it hears newer ones). Each is versioned and parsed strictly.
package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/rootfence/rootfence/internal/base/textfile"
	"github.com/rootfence/rootfence/internal/replica/peer"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// The files in a node's directory.
const (
	settingsFile = "node.json"
	keysFile     = "keys.json"
	stateFile    = "state.json"
)

// The limits of clientConnections and clientMemoryMiB. With less memory, a newcomer's largest request would not fit.
const (
	minConnections = 16
	maxConnections = 1 << 20
	minClientMiB   = 128
)

// Settings is node.json. A relative path in it starts at the file's directory.
type Settings struct {
	Version int `json:"version"`
	// WrittenBy is the highest cluster version of the program that generated the file. Version 1 did not record it.
	WrittenBy topology.Version `json:"writtenBy,omitzero"`
	ID        topology.NodeID  `json:"id"`
	Name      string           `json:"name"`
	DataDir   string           `json:"dataDir"`
	// Listen is the client port, and PeerListen the port for other nodes.
	Listen     string `json:"listen"`
	PeerListen string `json:"peerListen"`
	// OperatorListen is an authority node's port for the calls that need a key. It may be absent.
	OperatorListen string `json:"operatorListen,omitempty"`
	// ClientConnections and ClientMemoryMiB bound the client port and the services' own together. Zero is the default.
	ClientConnections int `json:"clientConnections,omitzero"`
	ClientMemoryMiB   int `json:"clientMemoryMiB,omitzero"`
	// PeerProxy is the address of an HTTP CONNECT proxy for every connection to another node.
	PeerProxy string `json:"peerProxy,omitempty"`
	// MovedPeers has the nodes whose address in the cluster map is out of date.
	MovedPeers []peer.Move `json:"movedPeers,omitempty"`
	// MoveID is Plan.MoveID. The node's peers are those that have the same.
	MoveID string `json:"moveId,omitempty"`
	// TLS protects every port but the peers'. Without it they must be on loopback.
	TLS *ClientTLS `json:"tls,omitzero"`
	// Authority says that the node serves Authority calls and may hold shards.
	Authority bool      `json:"authority,omitzero"`
	Services  []Service `json:"services,omitempty"`
	Archive   *Archive  `json:"archive,omitzero"`
	// LedgerMemoryMiB bounds what each partition's ledger keeps in memory.
	LedgerMemoryMiB int `json:"ledgerMemoryMiB"`
	// ScrubMiBPerSecond bounds the reading that finds decay, in the stores and in the archive. Zero is the default.
	ScrubMiBPerSecond int     `json:"scrubMiBPerSecond,omitzero"`
	Runtime           Runtime `json:"runtime"`
}

// defaultScrubMiB reads a third of a terabyte a day, with about a hundredth of a core. See journal/scrubber.md.
const defaultScrubMiB = 4

// ScrubRate returns ScrubMiBPerSecond in bytes.
func (s *Settings) ScrubRate() int64 {
	return int64(cmp.Or(s.ScrubMiBPerSecond, defaultScrubMiB)) << 20
}

// ClientTLS names the PEM files that clients are served with. With neither, the node uses its own certificate.
type ClientTLS struct {
	CertificateFile string `json:"certificateFile,omitempty"`
	KeyFile         string `json:"keyFile,omitempty"`
}

// Service is one service that a node hosts.
type Service struct {
	Name     string `json:"name"`
	External bool   `json:"external,omitzero"`
	// Handler and Upstream tell the program what implements the service, and where it acts.
	Handler  string `json:"handler,omitempty"`
	Upstream string `json:"upstream,omitempty"`
	// CredentialFile and Resolver tell it how to prove itself there, and where to ask about a lost answer.
	CredentialFile string `json:"credentialFile,omitempty"`
	Resolver       string `json:"resolver,omitempty"`
	Proxy          *Proxy `json:"proxy,omitempty"`
	// Listen is a port of the service's own, for a handler that serves HTTP.
	Listen string `json:"listen,omitempty"`
	// ClientListen is a client port at which a call that names no service is for this one. A shared node has them.
	ClientListen string `json:"clientListen,omitempty"`
	// Added says that `service add --shared` has added it. A running node loads it, and state.json may lack it.
	Added bool `json:"added,omitzero"`
}

// Runtime tunes the process. Zero leaves the Go runtime's or the system's default.
type Runtime struct {
	MaxProcs  int `json:"maxProcs,omitzero"`
	GCPercent int `json:"gcPercent,omitzero"`
	// TimerSlackMicros lets Linux wake sleeping threads this much late, and so together.
	TimerSlackMicros int `json:"timerSlackMicros,omitzero"`
	// HugePages backs the heap with Linux's transparent huge pages, which took a busy node from 11.8 µs an effect to
	// 9.4. It is off since a small process gains nothing, and waits longer at each fault. Turn it on for a node with a
	// large heap, as `init` does for a sink or an authority with four or more services. See journal/throughput.md.
	HugePages bool `json:"hugePages,omitzero"`
}

// Node is a node's whole configuration, checked. Its paths are absolute.
type Node struct {
	Settings
	// Path is that of the settings, and Dir has the node's other files.
	Path string
	Dir  string
	Keys *Keys
	// State and its Map are as they were when the configuration was generated.
	State *pb.ControlState
	Map   *topology.Map
	// HighestVersion is the newest cluster version that the node claims to know. Only tests change it.
	HighestVersion topology.Version
}

// Load reads a node.json, and the files beside it.
func Load(path string) (*Node, error) {
	dir, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	n := &Node{Path: filepath.Join(dir, filepath.Base(path)), Dir: dir, HighestVersion: topology.HighestVersion}
	if err := ReadJSON(path, &n.Settings); err != nil {
		return nil, err
	}
	if err := n.check(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if n.WrittenBy == 0 {
		// Version 1's generator set maxProcs by itself, to a value under which a busy group starved on an idle machine.
		n.Runtime.MaxProcs = 0
	}
	if err := n.resolvePaths(dir); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if err := n.readState(filepath.Join(dir, stateFile)); err != nil {
		return nil, err
	}
	if n.Keys, err = readKeys(filepath.Join(dir, keysFile)); err != nil {
		return nil, err
	}
	if err := errors.Join(n.checkAgainstMap(), n.Keys.checkFor(n)); err != nil {
		return nil, fmt.Errorf("the files in %s do not belong together: %w; "+
			"copy this node's whole directory from the output of rootfence init", dir, err)
	}
	return n, nil
}

func (n *Node) readState(path string) error {
	text, err := textfile.Read(path, maxFileSize)
	if err != nil {
		return err
	}
	n.State = new(pb.ControlState)
	if err = protojson.Unmarshal(text, n.State); err == nil {
		n.Map, err = topology.New(n.State.GetMap())
	}
	if err != nil {
		return fmt.Errorf("%s is damaged: %w; copy it again from the output of rootfence init", path, err)
	}
	return nil
}

func (n *Node) checkAgainstMap() error {
	if listed := n.Map.Node(n.ID); listed.GetName() != n.Name {
		return fmt.Errorf("the cluster map has no node %q with the id %d", n.Name, n.ID)
	}
	for _, s := range n.Services {
		partitions := n.Map.Partitions(s.Name)
		if len(partitions) == 0 && !s.Added || len(partitions) > 0 && partitions[0].External != s.External {
			return fmt.Errorf("the cluster map has no service %q with external set to %t", s.Name, s.External)
		}
	}
	for _, g := range n.Groups(n.Map) {
		if !n.CanHold(g) {
			return fmt.Errorf("the cluster map puts %s on this node, whose settings do not host it", g.Name)
		}
	}
	return nil
}

// Groups returns the groups that a map puts on this node.
func (s *Settings) Groups(m *topology.Map) []*topology.Group {
	return slices.DeleteFunc(slices.Clone(m.Groups), func(g *topology.Group) bool {
		return !slices.Contains(g.Members, s.ID)
	})
}

// CanHold reports whether the node is set up for a replica of the group.
func (s *Settings) CanHold(g *topology.Group) bool {
	if g.Kind != topology.KindSink {
		return s.Authority
	}
	return slices.Contains(s.ServiceNames(), g.Service)
}

// ServiceNames returns the names of the services that the node hosts.
func (s *Settings) ServiceNames() []string {
	var names []string
	for _, service := range s.Services {
		names = append(names, service.Name)
	}
	return names
}

func (s *Settings) check() error {
	if s.ID == 0 || s.Name == "" || s.DataDir == "" {
		return errors.New("id, name or dataDir is missing; set all three")
	}
	problems := []error{
		checkPath("dataDir", s.DataDir),
		s.Archive.check(),
		s.checkPort(),
		checkAddress("peerListen", s.PeerListen),
		checkRange("ledgerMemoryMiB", s.LedgerMemoryMiB, 1, maxMiB),
		checkRange("scrubMiBPerSecond", s.ScrubMiBPerSecond, 0, 10_000),
		checkRange("runtime.maxProcs", s.Runtime.MaxProcs, 0, maxCores),
		checkRange("runtime.gcPercent", s.Runtime.GCPercent, 0, 10_000),
		checkRange("runtime.timerSlackMicros", s.Runtime.TimerSlackMicros, 0, 10_000),
	}
	if s.OperatorListen != "" {
		problems = append(problems, s.checkClientAddress("operatorListen", s.OperatorListen))
	}
	problems = append(problems, checkMoveID(s.MoveID))
	for _, move := range s.MovedPeers {
		problems = append(problems, checkAddress("the new address of "+move.Node+" in movedPeers", move.To))
	}
	for _, service := range s.Services {
		problems = append(problems, service.checkSpelling())
		if service.Listen != "" {
			problems = append(problems, s.checkClientAddress("listen of "+service.Name, service.Listen))
		}
		if service.ClientListen != "" {
			problems = append(problems, s.checkClientAddress("clientListen of "+service.Name, service.ClientListen))
		}
	}
	return errors.Join(append(problems, checkServiceNames(s.ServiceNames()))...)
}

// checkPort checks the settings that an edge has too.
func (s *Settings) checkPort() error {
	if s.TLS != nil && (s.TLS.CertificateFile == "") != (s.TLS.KeyFile == "") {
		return errors.New("tls has only one of certificateFile and keyFile; set both, or neither")
	}
	problems := []error{s.checkClientAddress("listen", s.Listen)}
	if s.TLS != nil {
		problems = append(problems,
			checkPath("tls.certificateFile", s.TLS.CertificateFile), checkPath("tls.keyFile", s.TLS.KeyFile))
	}
	if s.ClientConnections != 0 {
		problems = append(problems,
			checkRange("clientConnections", s.ClientConnections, minConnections, maxConnections))
	}
	if s.ClientMemoryMiB != 0 {
		problems = append(problems, checkRange("clientMemoryMiB", s.ClientMemoryMiB, minClientMiB, maxMiB))
	}
	if s.PeerProxy != "" {
		problems = append(problems, checkAddress("peerProxy", s.PeerProxy))
	}
	return errors.Join(problems...)
}

func (s *Settings) checkClientAddress(field, address string) error {
	if err := checkAddress(field, address); err != nil {
		return err
	}
	if host, _, _ := net.SplitHostPort(address); s.TLS == nil && !limits.IsLoopback(host) {
		return fmt.Errorf(`%s is %q, so keys and tokens would cross the network in plain text; `+
			`add "tls": {}, or listen on 127.0.0.1`, field, address)
	}
	return nil
}

// files returns the paths of the files that the node reads, besides its own three.
func (s *Settings) files() (paths []*string) {
	if s.TLS != nil && s.TLS.KeyFile != "" {
		paths = append(paths, &s.TLS.CertificateFile, &s.TLS.KeyFile)
	}
	for i := range s.Services {
		if path := &s.Services[i].CredentialFile; *path != "" {
			paths = append(paths, path)
		}
	}
	return paths
}

func (s *Settings) resolvePaths(dir string) error {
	for _, path := range append(s.files(), &s.DataDir) {
		if !filepath.IsAbs(*path) {
			*path = filepath.Join(dir, *path)
		}
	}
	if inside, err := filepath.Rel(s.DataDir, dir); err == nil && filepath.IsLocal(inside) {
		return fmt.Errorf("dataDir %s holds the node's keys, which must outlive its data; choose another directory",
			s.DataDir)
	}
	return s.Archive.checkApart(s.DataDir)
}

func checkServiceNames(names []string) error {
	for i, name := range names {
		if err := limits.NewService(name); err != nil {
			return err
		}
		if slices.Contains(names[:i], name) {
			return fmt.Errorf("the service %q is listed twice; remove one", name)
		}
	}
	return nil
}

func checkAddress(field, address string) error {
	host, port, err := net.SplitHostPort(address)
	if number, _ := strconv.Atoi(port); err != nil || number < 1 || number > lastPort {
		return fmt.Errorf("%s is %q; write HOST:PORT, with a port from 1 to %d", field, address, lastPort)
	}
	return errors.Join(checkEdges(field, address), checkNumericHost(host))
}

func checkRange(field string, value, least, most int) error {
	if value < least || value > most {
		return fmt.Errorf("%s is %d; use a number from %d to %d", field, value, least, most)
	}
	return nil
}
