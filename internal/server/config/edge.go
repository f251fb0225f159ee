package config

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/rootfence/rootfence/client"
)

// edgeFile is in an edge's directory, beside its keys.json.
const edgeFile = "edge.json"

// EdgeSettings is edge.json. A relative path in it starts at the file's directory.
type EdgeSettings struct {
	Version int    `json:"version"`
	Name    string `json:"name"`
	// Cluster is the id of the only cluster that the edge sends calls to.
	Cluster string `json:"cluster"`
	// MoveID is Plan.MoveID. If it is set, the edge calls only nodes that have the same.
	MoveID string `json:"moveId,omitempty"`
	// Nodes has the URLs at which the edge first asks for the map, by the nodes' names.
	Nodes   map[string]string `json:"nodes"`
	DataDir string            `json:"dataDir"`
	Listen  string            `json:"listen"`
	// PublicURL is where callers reach the edge or its balancer. The default is the host that each call names.
	PublicURL string `json:"publicUrl,omitempty"`
	// TLS protects the port. Without it the port must be on loopback.
	TLS *ClientTLS `json:"tls,omitzero"`
	// Only is the isolated service that the edge belongs to. Without one, it serves all services but those in Except.
	Only string `json:"only,omitempty"`
	// Except has the other isolated services. The edge passes on no token that reaches them.
	Except []string `json:"except,omitempty"`
	// ClientConnections and ClientMemoryMiB bound the port. Zero is the default.
	ClientConnections int `json:"clientConnections,omitzero"`
	ClientMemoryMiB   int `json:"clientMemoryMiB,omitzero"`
	// PeerProxy is the address of an HTTP CONNECT proxy for every connection to a node.
	PeerProxy string `json:"peerProxy,omitempty"`
}

// Serves reports whether the edge may see the service's tokens.
func (s *EdgeSettings) Serves(service string) bool {
	if s.Only != "" {
		return service == s.Only
	}
	return !slices.Contains(s.Except, service)
}

// EdgeKeys is an edge's keys.json. Nothing in it can check or mint a token, sign evidence, or pass for a node.
type EdgeKeys struct {
	Version int `json:"version"`
	// Stage is Plan.AuthorityStage as it was when these were written.
	Stage string `json:"stage"`
	// APIKey has the role of an edge, with which it serves proxies. It also seals their former secrets.
	APIKey string `json:"apiKey"`
	// Identity is shown to callers.
	Identity KeyPair `json:"identity"`
	// Authorities is the PEM certificates of the cluster's CAs.
	Authorities string `json:"authorities"`
}

// ForTLS returns the certificates in the form that a node has them.
func (k *EdgeKeys) ForTLS() *Keys { return &Keys{Identity: k.Identity, Authorities: k.Authorities} }

// Edge is an edge's whole configuration, checked. Its paths are absolute.
type Edge struct {
	EdgeSettings
	// Dir has the edge's files.
	Dir  string
	Keys *EdgeKeys
}

// LoadEdge reads an edge.json, and the keys beside it.
func LoadEdge(path string) (*Edge, error) {
	dir, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	e := &Edge{Dir: dir, Keys: new(EdgeKeys)}
	if err := ReadJSON(path, &e.EdgeSettings); err != nil {
		return nil, err
	}
	if err := e.check(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for _, path := range append(e.port().files(), &e.DataDir) {
		if !filepath.IsAbs(*path) {
			*path = filepath.Join(dir, *path)
		}
	}
	return e, readSecretJSON(filepath.Join(dir, keysFile), e.Keys)
}

// port returns the settings that an edge has in common with a node.
func (s *EdgeSettings) port() *Settings {
	return &Settings{
		Listen: s.Listen, TLS: s.TLS, PeerProxy: s.PeerProxy,
		ClientConnections: s.ClientConnections, ClientMemoryMiB: s.ClientMemoryMiB,
	}
}

func (s *EdgeSettings) check() error {
	if s.Name == "" || s.Cluster == "" || s.DataDir == "" || len(s.Nodes) == 0 {
		return errors.New("name, cluster, dataDir or nodes is missing; set all four")
	}
	if slices.Contains(s.Except, s.Only) {
		return fmt.Errorf("except has %q, which is empty or the same as only; take it out", s.Only)
	}
	problems := []error{checkPath("dataDir", s.DataDir), s.port().checkPort()}
	for _, url := range s.Nodes {
		problems = append(problems, client.CheckURL(url))
	}
	if s.PublicURL != "" {
		problems = append(problems, client.CheckURL(s.PublicURL))
	}
	return errors.Join(problems...)
}
