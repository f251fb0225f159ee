package config

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// SecretsDir holds a plan and its secrets, in the directory that the plan is written to.
const SecretsDir = "secrets"

// What else a plan writes there.
const (
	nodesDir    = "nodes"
	secretsFile = SecretsDir + "/secrets.json"
	planFile    = SecretsDir + "/plan.json"
	trustFile   = "trust.json"
	caFile      = "ca.pem"
)

// Plan is a whole cluster. Every node's files follow from it, so it is all that
// must be kept to add nodes or services, or to rotate keys.
type Plan struct {
	Version int `json:"version"`
	// Description has its defaults filled in.
	Description Description       `json:"description"`
	Nodes       []*Placement      `json:"nodes"`
	Edges       []*EdgePlacement  `json:"edges,omitempty"`
	Map         *apiv1.ClusterMap `json:"map"`
	Secrets     *Secrets          `json:"-"`
	// MoveID is drawn at each offline move. Files that were moved so may be a copy whose original still runs, with
	// the same keys, at the addresses in the map. Nodes, edges and commands act only with those that have their own id.
	MoveID string `json:"moveId,omitempty"`
	// SettledMoveID is the id that the nodes had when their map last took a move.
	SettledMoveID string `json:"settledMoveId,omitempty"`

	// inherited is what a restored cluster's control state begins with, besides the map and the first key.
	inherited *pb.ControlState
}

// Placement is a node, and the machine that runs it.
type Placement struct {
	Host string `json:"host"`
	Settings
}

// address returns where others reach one of the node's listeners.
func (n *Placement) address(listen string) string {
	_, port, _ := net.SplitHostPort(listen)
	return net.JoinHostPort(n.Host, port)
}

func (n *Placement) url(listen string) string {
	if n.TLS == nil {
		return "http://" + n.address(listen)
	}
	return "https://" + n.address(listen)
}

// Generate plans a new cluster, with new secrets.
func Generate(d Description) (*Plan, error) {
	d = d.withDefaults()
	if err := d.check(); err != nil {
		return nil, err
	}
	plan := &Plan{Version: Version, Description: d, Map: &apiv1.ClusterMap{
		ClusterId:      hex.EncodeToString(random(8)),
		Generation:     1,
		Version:        1,
		LeaseMs:        uint32(d.LeaseMs),
		LeaderZones:    d.LeaderZones,
		ManifestLimit:  uint32(d.ManifestLimit),
		ClusterVersion: uint32(topology.HighestVersion),
	}}
	var err error
	if plan.Secrets, err = newSecrets(plan.Map.ClusterId); err != nil {
		return nil, err
	}
	if err := plan.place(); err != nil {
		return nil, err
	}
	if err := topology.CheckLeaderZones(d.LeaderZones, plan.Map.Nodes); err != nil {
		return nil, err
	}
	if _, err := topology.New(plan.Map); err != nil {
		return nil, err
	}
	if err := plan.PlaceEdges(d.Edges); err != nil {
		return nil, err
	}
	return plan, nil
}

// ReadPlan reads the plan that was written to dir.
func ReadPlan(dir string) (*Plan, error) {
	plan := new(Plan)
	if err := ReadJSON(filepath.Join(dir, planFile), plan); err != nil {
		return nil, err
	}
	plan.Secrets = new(Secrets)
	if err := readSecretJSON(filepath.Join(dir, secretsFile), plan.Secrets); err != nil {
		return nil, err
	}
	// Release 0.6.0 could save a map without its peer addresses.
	for _, entry := range plan.Map.GetNodes() {
		if n := plan.Node(entry.Name); n != nil && entry.PeerAddress == "" {
			entry.PeerAddress = n.address(n.PeerListen)
		}
	}
	return plan, nil
}

// Outputs returns the files and directories that Write makes in dir.
func Outputs(dir string) []string {
	return []string{
		filepath.Join(dir, SecretsDir),
		filepath.Join(dir, nodesDir),
		filepath.Join(dir, edgesDir),
		filepath.Join(dir, trustFile),
		filepath.Join(dir, caFile),
	}
}

// CheckAbsent returns an error if any of the paths exists, since overwriting a cluster's keys would lose the cluster.
func CheckAbsent(paths ...string) error {
	for _, path := range paths {
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%s already exists, and a new cluster would overwrite it; choose an empty directory",
				path)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// SettingsPath returns the node.json of a node whose plan was written to dir.
func SettingsPath(dir, node string) string { return filepath.Join(dir, nodesDir, node, settingsFile) }

// ClusterFilePath returns the cluster.json of a plan that was written to dir.
func ClusterFilePath(dir string) string { return filepath.Join(dir, "cluster.json") }

// WriteClusterFile writes dir's cluster.json. It names the files beside it by
// their names alone, so that the directory still works after it is moved or restored.
func WriteClusterFile(dir string, file *client.ClusterFile) error {
	portable := *file
	for _, path := range []*string{&portable.TrustFile, &portable.CAFile} {
		if name := filepath.Base(*path); *path == filepath.Join(dir, name) {
			*path = name
		}
	}
	return WriteJSON(ClusterFilePath(dir), &portable)
}

// Write writes a new cluster's directory.
func (p *Plan) Write(dir string) error {
	// The secrets go first, so that no node ever holds a key that they lack.
	if err := p.saveWith(dir, p.Trust()); err != nil {
		return err
	}
	state := control.InitialState(p.Map, p.Secrets.OperatorKey)
	proto.Merge(state, p.inherited)
	p.addEdgeKeysTo(state)
	for _, node := range p.Nodes {
		if err := p.WriteNode(dir, node, state); err != nil {
			return err
		}
	}
	return p.writeEdges(dir)
}

// Save writes the secrets, the plan, the trust file and the CA certificates.
func (p *Plan) Save(dir string) error {
	trust, err := p.trustToSave(dir)
	if err != nil {
		return err
	}
	return p.saveWith(dir, trust)
}

func (p *Plan) saveWith(dir string, trust *certificate.Trust) error {
	// If the secrets went first, an interruption would leave a new key that looks removed from the trust file.
	if err := WriteJSON(filepath.Join(dir, trustFile), trust); err != nil {
		return err
	}
	if err := WriteJSON(filepath.Join(dir, secretsFile), p.Secrets); err != nil {
		return err
	}
	return errors.Join(
		WriteJSON(filepath.Join(dir, planFile), p),
		writeFile(filepath.Join(dir, caFile), []byte(p.Secrets.authorityCertificates())),
	)
}

// WriteNode writes one node's directory.
func (p *Plan) WriteNode(dir string, node *Placement, state *pb.ControlState) error {
	text, err := protojson.MarshalOptions{Multiline: true}.Marshal(state)
	if err != nil {
		return err
	}
	return errors.Join(
		WriteJSON(SettingsPath(dir, node.Name), &node.Settings),
		writeFile(filepath.Join(dir, nodesDir, node.Name, stateFile), text),
		p.WriteKeys(dir, node),
	)
}

// WriteKeys writes one node's share of the secrets, with a new certificate from the active CA.
func (p *Plan) WriteKeys(dir string, node *Placement) error {
	keys, err := p.Secrets.keysFor(p.Map.ClusterId, node)
	if err != nil {
		return err
	}
	return WriteJSON(filepath.Join(dir, nodesDir, node.Name, keysFile), keys)
}

// ClusterFile returns the cluster.json of a plan that was written to dir, an absolute path.
// It lists the nodes in the plan's order.
func (p *Plan) ClusterFile(dir string) *client.ClusterFile {
	file := &client.ClusterFile{
		Version:     client.ClusterFileVersion,
		OperatorKey: p.Secrets.OperatorKey,
		TrustFile:   filepath.Join(dir, trustFile),
		Edges:       p.clusterEdges(dir),
		MoveID:      p.MoveID,
	}
	for _, node := range p.Nodes {
		if node.TLS != nil {
			file.CAFile = filepath.Join(dir, caFile)
		}
		file.Nodes = append(file.Nodes, clusterEntries(dir, node)...)
	}
	return file
}

// clusterEntries returns an authority node's entry in cluster.json, or a sink node's one for each service.
func clusterEntries(dir string, node *Placement) (entries []client.ClusterNode) {
	entry := client.ClusterNode{
		Name: node.Name, Role: topology.KindAuthority, Services: node.ServiceNames(),
		URL: node.url(node.Listen), Config: SettingsPath(dir, node.Name), DataDir: node.DataDir,
	}
	if !filepath.IsAbs(entry.DataDir) {
		entry.DataDir = filepath.Join(filepath.Dir(entry.Config), entry.DataDir)
	}
	if node.OperatorListen != "" {
		entry.OperatorURL = node.url(node.OperatorListen)
	}
	for _, s := range node.Services {
		sink := entry
		sink.Role, sink.Service, sink.Services = topology.KindSink, s.Name, []string{s.Name}
		sink.URL, sink.ProxyURL = node.url(cmp.Or(s.ClientListen, node.Listen)), ""
		if s.Listen != "" {
			sink.ProxyURL = node.url(s.Listen)
		}
		sink.OnlyAtEdges = s.isOnlyAtEdges()
		entries, entry.ProxyURL = append(entries, sink), cmp.Or(entry.ProxyURL, sink.ProxyURL)
	}
	if node.Authority {
		return []client.ClusterNode{entry}
	}
	return entries
}

func sameEntry(a client.ClusterNode) func(client.ClusterNode) bool {
	return func(b client.ClusterNode) bool { return a.Name == b.Name && a.Service == b.Service }
}
