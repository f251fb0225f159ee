package client

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/rootfence/rootfence/internal/base/textfile"
)

// ClusterFileVersion is the newest format of cluster.json. A file without a version has this one.
const ClusterFileVersion = 1

const maxFileBytes = 16 << 20

// ClusterFile is cluster.json: where a cluster is, and how to be its operator.
type ClusterFile struct {
	Version     int    `json:"version,omitempty"`
	OperatorKey string `json:"operatorKey"`
	TrustFile   string `json:"trustFile"`
	// CAFile names PEM certificates that https nodes are checked against. Without it, the system's are used.
	CAFile    string            `json:"caFile,omitempty"`
	Nodes     []ClusterNode     `json:"nodes"`
	Edges     []ClusterEdge     `json:"edges,omitempty"`
	Upstreams []ClusterUpstream `json:"upstreams,omitempty"`
	// MoveID is Config.MoveID. `rootfence node set-address --offline` writes it.
	MoveID string `json:"moveId,omitempty"`
	// WebhookSecret verifies the events of a local cluster's webhook.
	WebhookSecret string `json:"webhookSecret,omitempty"`
}

// ClusterNode is one process of a cluster or, if that is a sink of several services, its ports for one of them.
// Those entries have the same Name. The fields from PID on are set only for a local cluster.
type ClusterNode struct {
	Name string `json:"name"`
	// Role is "authority" or "sink".
	Role string `json:"role"`
	// Service is the service of a sink. Services has all that are served at URL.
	Service  string   `json:"service,omitempty"`
	Services []string `json:"services,omitempty"`
	URL      string   `json:"url"`
	// OperatorURL is an authority node's port for the calls that need a key. Agents cannot use up its room.
	OperatorURL string `json:"operatorUrl,omitempty"`
	ProxyURL    string `json:"proxyUrl,omitempty"`
	// OnlyAtEdges says that the service is a reverse proxy with no ProxyURL, which agents reach through the edges.
	OnlyAtEdges bool   `json:"onlyAtEdges,omitempty"`
	PID         int    `json:"pid,omitempty"`
	DataDir     string `json:"dataDir,omitempty"`
	// Config is the path of the node's configuration.
	Config string   `json:"config,omitempty"`
	Argv   []string `json:"argv,omitempty"`
}

// Hosts reports whether the node is a sink of the service.
func (n *ClusterNode) Hosts(service string) bool {
	return service != "" && (n.Service == service || slices.Contains(n.Services, service))
}

// Processes returns the first entry of each node, with all of that node's Services.
func (f *ClusterFile) Processes() (nodes []ClusterNode) {
	for _, n := range f.Nodes {
		at := slices.IndexFunc(nodes, func(first ClusterNode) bool { return first.Name == n.Name && n.Name != "" })
		if at < 0 {
			nodes = append(nodes, n)
		} else {
			nodes[at].Services = slices.Concat(nodes[at].Services, n.Services)
		}
	}
	return nodes
}

// ClusterEdge is a process that holds callers' connections. PID and Argv are set only for a local cluster.
type ClusterEdge struct {
	Name string `json:"name"`
	// Service is the isolated service that it belongs to, if any.
	Service string `json:"service,omitempty"`
	URL     string `json:"url"`
	// Config is the path of the edge's configuration.
	Config string   `json:"config,omitempty"`
	PID    int      `json:"pid,omitempty"`
	Argv   []string `json:"argv,omitempty"`
}

// ClusterUpstream is the process that a stand-in service acts on.
type ClusterUpstream struct {
	Service string   `json:"service"`
	Address string   `json:"address"`
	PID     int      `json:"pid,omitempty"`
	DataDir string   `json:"dataDir,omitempty"`
	Argv    []string `json:"argv,omitempty"`
}

// ReadClusterFile reads a cluster.json. TrustFile and CAFile may be relative to the file's directory.
func ReadClusterFile(path string) (*ClusterFile, error) {
	text, err := textfile.Read(path, maxFileBytes)
	if err != nil {
		return nil, fmt.Errorf("reading the cluster file: %w", err)
	}
	var f ClusterFile
	if err := json.Unmarshal(text, &f); err != nil {
		return nil, fmt.Errorf("%s is not a cluster file (%w); use the cluster.json that rootfence dev or init wrote",
			path, err)
	}
	if f.Version < 0 || f.Version > ClusterFileVersion {
		return nil, fmt.Errorf("%s has version %d, and this program reads up to %d; use a newer rootfence",
			path, f.Version, ClusterFileVersion)
	}
	if len(f.Nodes) == 0 {
		return nil, fmt.Errorf("%s names no nodes; use the cluster.json that rootfence dev or init wrote", path)
	}
	for _, file := range []*string{&f.TrustFile, &f.CAFile} {
		if *file != "" && !filepath.IsAbs(*file) {
			*file = filepath.Join(filepath.Dir(path), *file)
		}
	}
	return &f, nil
}

// Config returns the configuration of a client with the operator's key.
func (f *ClusterFile) Config() (Config, error) {
	config := Config{Key: f.OperatorKey, OperatorURLs: map[string]string{}, MoveID: new(f.MoveID)}
	for _, n := range f.Nodes {
		if !slices.Contains(config.URLs, n.URL) {
			config.URLs = append(config.URLs, n.URL)
		}
		if n.OperatorURL != "" {
			config.OperatorURLs[n.URL] = n.OperatorURL
		}
	}
	if f.CAFile == "" {
		return config, nil
	}
	pem, err := textfile.Read(f.CAFile, maxFileBytes)
	if err != nil {
		return Config{}, fmt.Errorf("reading the cluster's caFile: %w", err)
	}
	config.TLS = &tls.Config{RootCAs: x509.NewCertPool()}
	if !config.TLS.RootCAs.AppendCertsFromPEM(textfile.TrimLines(pem)) {
		return Config{}, fmt.Errorf("%s holds no PEM certificate; set caFile to the cluster's CA certificate", f.CAFile)
	}
	return config, nil
}
