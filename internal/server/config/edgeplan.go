package config

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/wire/limits"
)

// edgesDir has a directory for each edge, in the directory that a plan is written to.
const edgesDir = "edges"

// EdgePlacement is an edge, and the machine that runs it.
type EdgePlacement struct {
	Host string `json:"host"`
	EdgeSettings
}

// URL returns where the edge itself is reached.
func (e *EdgePlacement) URL() string {
	return (&Placement{Host: e.Host, Settings: *e.port()}).url(e.Listen)
}

// EdgePath returns the edge.json of an edge whose plan was written to dir.
func EdgePath(dir, edge string) string { return filepath.Join(dir, edgesDir, edge, edgeFile) }

// Edge returns the edge with that name, or nil.
func (p *Plan) Edge(name string) *EdgePlacement {
	if at := slices.IndexFunc(p.Edges, func(e *EdgePlacement) bool { return e.Name == name }); at >= 0 {
		return p.Edges[at]
	}
	return nil
}

// PlaceEdges adds edges until the services share that many, and each isolated service has as many of its own.
// A nil count is one for each machine that may run those services.
func (p *Plan) PlaceEdges(count *int) error {
	var shared []string
	for _, s := range p.Description.Services {
		if !s.Isolated {
			shared = append(shared, s.Name)
		}
	}
	err := p.placeEdgesOf("", shared, count)
	for _, s := range p.Description.Services {
		if s.Isolated && err == nil {
			err = p.placeEdgesOf(s.Name, []string{s.Name}, count)
		}
	}
	return err
}

func (p *Plan) placeEdgesOf(only string, services []string, wanted *int) error {
	machines := slices.DeleteFunc(slices.Clone(p.Description.Machines), func(m Machine) bool {
		return !slices.ContainsFunc(services, m.mayRun)
	})
	count := len(machines)
	if wanted != nil && count > 0 {
		count = *wanted
	}
	if err := checkRange("edges", count, 0, maxNodes); err != nil {
		return err
	}
	own := slices.DeleteFunc(slices.Clone(p.Edges), func(e *EdgePlacement) bool { return e.Only != only })
	for i := len(own); i < count; i++ {
		wanted := NewEdge{Name: p.nextEdgeName(only), Only: only, Host: machines[i%len(machines)].Host}
		if _, err := p.AddEdge(wanted); err != nil {
			return err
		}
	}
	return nil
}

// nextEdgeName returns the first free name for a shared edge, or for one of an isolated service.
func (p *Plan) nextEdgeName(only string) string {
	for i := 0; ; i++ {
		name := fmt.Sprintf("edge-%d", i)
		if only != "" {
			name = only + "-" + name
		}
		if p.Edge(name) == nil && p.Node(name) == nil {
			return name
		}
	}
}

// NewEdge describes an edge to add. Only and PublicURL are as in EdgeSettings.
type NewEdge struct {
	Name, Only, PublicURL string
	// Host defaults to the first machine, and Port to the one after the host's last.
	Host string
	Port int
}

// AddEdge plans an edge. It gives the same edge each time, so a command that was interrupted can be run again.
func (p *Plan) AddEdge(n NewEdge) (*EdgePlacement, error) {
	d := &p.Description
	if n.Host = cmp.Or(n.Host, d.Machines[0].Host); n.Only == "" {
		n.PublicURL = cmp.Or(n.PublicURL, d.EdgeURL)
	}
	if old := p.Edge(n.Name); old != nil && old.Host == n.Host && old.Only == n.Only && old.PublicURL == n.PublicURL &&
		(n.Port == 0 || slices.Contains(old.port().ports(), n.Port)) {
		return old, nil
	}
	if err := p.checkNewEdge(n); err != nil {
		return nil, err
	}
	e := &EdgePlacement{Host: n.Host, EdgeSettings: EdgeSettings{
		Version: Version, Name: n.Name, Cluster: p.Map.ClusterId, DataDir: filepath.Join(d.DataDir, n.Name),
		Listen:    net.JoinHostPort(listenHost(n.Host), strconv.Itoa(cmp.Or(n.Port, p.nextPort(n.Host)))),
		PublicURL: n.PublicURL, Only: n.Only, PeerProxy: d.PeerProxy,
	}}
	if !filepath.IsAbs(e.DataDir) {
		e.DataDir = filepath.Join("..", "..", e.DataDir)
	}
	if d.TLS || !limits.IsLoopback(n.Host) {
		e.TLS = &ClientTLS{}
	}
	p.describeClusterTo(&e.EdgeSettings)
	if err := e.check(); err != nil {
		return nil, fmt.Errorf("edge %s: %w", n.Name, err)
	}
	p.Edges = append(p.Edges, e)
	p.drawEdgeKey(e.Name)
	return e, nil
}

// AddEdgeIn is AddEdge for a plan that was written to dir. If a removed edge of the same name has left its
// edge.json, that file gets what the command chooses, and keeps the operator's other edits.
func (p *Plan) AddEdgeIn(dir string, n NewEdge) (*EdgePlacement, error) {
	existed := p.Edge(n.Name) != nil
	e, err := p.AddEdge(n)
	if err != nil || existed {
		return e, err
	}
	var left EdgeSettings
	if err := ReadJSON(EdgePath(dir, n.Name), &left); errors.Is(err, fs.ErrNotExist) {
		return e, nil
	} else if err != nil {
		return nil, err
	}
	left.Listen, left.PublicURL, left.Only, left.TLS = e.Listen, e.PublicURL, e.Only, cmp.Or(left.TLS, e.TLS)
	return e, WriteJSON(EdgePath(dir, n.Name), &left)
}

func (p *Plan) checkNewEdge(n NewEdge) error {
	isOwner := func(s ServiceDescription) bool { return s.Name == n.Only }
	switch {
	case p.Edge(n.Name) != nil || p.Node(n.Name) != nil:
		return fmt.Errorf("a node, or an edge with other settings, is named %q; choose another name", n.Name)
	case n.Only != "" && !slices.ContainsFunc(p.Description.Services, isOwner):
		return fmt.Errorf("the cluster has no service %q; check its spelling", n.Only)
	case slices.Contains(p.portsOn(n.Host, nil), n.Port):
		return fmt.Errorf("a node or an edge already uses the port %d of %s; choose another --port", n.Port, n.Host)
	}
	// A service's name may itself be as long as a name can be.
	if err := limits.Name("the edge's name", n.Name); err != nil && n.Name != p.nextEdgeName(n.Only) {
		return err
	}
	if slices.ContainsFunc(p.Description.Machines, func(m Machine) bool { return m.Host == n.Host }) {
		return nil
	}
	// An edge's machine does not join the description, whose machines may be given replicas.
	first, added := p.Description.Machines[0], Machine{Host: n.Host, Zone: n.Host}
	first.Runs = nil
	return errors.Join(checkSpelling(added, p.Description.Machines),
		(&Description{Machines: []Machine{first, added}}).checkMachines(nil))
}

// checkAgainstEdges refuses a node that would have an edge's name or port.
func (p *Plan) checkAgainstEdges(n *Placement) error {
	for _, e := range p.Edges {
		if port := e.port().ports()[0]; e.Name == n.Name {
			return fmt.Errorf("an edge is named %q; choose another name", n.Name)
		} else if e.Host == n.Host && slices.Contains(n.ports(), port) {
			return fmt.Errorf("edge %q already uses the port %d of %s, so %s could not start; choose another --port",
				e.Name, port, n.Host, n.Name)
		}
	}
	return nil
}

// describeClusterTo sets the settings that follow from the plan.
func (p *Plan) describeClusterTo(s *EdgeSettings) {
	s.Nodes, s.MoveID, s.Except = NodeURLs(p.Map), p.MoveID, nil
	for _, service := range p.Description.Services {
		isOwn := func(e *EdgePlacement) bool { return e.Only == service.Name }
		if s.Only != service.Name && (service.Isolated || slices.ContainsFunc(p.Edges, isOwn)) {
			s.Except = append(s.Except, service.Name)
		}
	}
}

// NodeURLs returns the URLs of a map's nodes, by their names.
func NodeURLs(m *apiv1.ClusterMap) map[string]string {
	urls := map[string]string{}
	for _, n := range m.Nodes {
		if !n.Removed {
			urls[n.Name] = n.Url
		}
	}
	return urls
}

// RemoveEdge forgets an edge, and deletes its keys from dir, since no rotation would rewrite them.
// It saves the plan last, so that an interrupted removal still finds the edge when it is repeated.
func (p *Plan) RemoveEdge(dir, name string) error {
	removed := p.Edge(name)
	if removed == nil {
		return fmt.Errorf("no edge is named %q; `rootfence status` shows the names", name)
	}
	p.Edges = slices.DeleteFunc(p.Edges, func(e *EdgePlacement) bool { return e == removed })
	delete(p.Secrets.EdgeKeys, name)
	if err := os.Remove(filepath.Join(dir, edgesDir, name, keysFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := p.describeEdges(dir); err != nil {
		return err
	}
	return p.Save(dir)
}

// SaveEdges brings dir up to date after edges were added.
func (p *Plan) SaveEdges(dir string) error {
	if err := p.Save(dir); err != nil {
		return err
	}
	return p.describeEdges(dir)
}

// describeEdges updates the files that follow from the plan's edges. A local cluster may have no cluster.json yet.
func (p *Plan) describeEdges(dir string) error {
	if err := p.writeEdges(dir); err != nil {
		return err
	}
	if err := p.relist(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// writeEdges writes the edges' files that are missing. In the others it changes only what follows from the plan.
func (p *Plan) writeEdges(dir string) error {
	for _, e := range p.Edges {
		var settings EdgeSettings
		if err := ReadJSON(EdgePath(dir, e.Name), &settings); errors.Is(err, fs.ErrNotExist) {
			settings = e.EdgeSettings
		} else if err != nil {
			return err
		}
		p.describeClusterTo(&settings)
		err := WriteJSON(EdgePath(dir, e.Name), &settings)
		if _, missing := os.Stat(filepath.Join(dir, edgesDir, e.Name, keysFile)); missing != nil && err == nil {
			err = p.writeEdgeKeys(dir, e)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// writeEdgeKeys gives an edge the cluster's CAs, and a new certificate from the active one.
func (p *Plan) writeEdgeKeys(dir string, e *EdgePlacement) error {
	s := p.Secrets
	identity, err := issueFrom(s.Authorities.Keys[s.Authorities.Active], serverTemplate(e.Name, p.namesOf(e)...))
	if err != nil {
		return err
	}
	return WriteJSON(filepath.Join(dir, edgesDir, e.Name, keysFile), &EdgeKeys{
		Version: Version, Stage: p.AuthorityStage(), Identity: identity, Authorities: s.authorityCertificates(),
		APIKey: s.EdgeKeys[e.Name],
	})
}

// AuthorityStage names the CAs in force and the active one, which are all the secrets that an edge's keys depend on.
func (p *Plan) AuthorityStage() string {
	list := p.Secrets.Authorities
	return fmt.Sprintf("%d of %v", list.Active, slices.Sorted(maps.Keys(list.Keys)))
}

// namesOf returns the names in an edge's certificate. A balancer at layer 4 passes TLS through, so its callers
// expect its name. A proxy is reached with its service's name in front of either.
func (p *Plan) namesOf(e *EdgePlacement) []string {
	names := []string{e.Host}
	if public, err := url.Parse(e.PublicURL); err == nil && public.Hostname() != "" {
		names = append(names, public.Hostname())
	}
	for _, name := range append(slices.Clip(names), "localhost") {
		namesNode := func(n *Placement) bool { return strings.HasSuffix(n.Host, "."+name) }
		if net.ParseIP(name) == nil && !slices.ContainsFunc(p.Nodes, namesNode) {
			names = append(names, "*."+name)
		}
	}
	return names
}

// clusterEdges returns the edges' entries in cluster.json.
func (p *Plan) clusterEdges(dir string) (entries []client.ClusterEdge) {
	for _, e := range p.Edges {
		entries = append(entries, client.ClusterEdge{
			Name: e.Name, Service: e.Only, URL: e.URL(), Config: EdgePath(dir, e.Name),
		})
	}
	return entries
}

// IsProxiedAtSharedEdges reports whether an edge that the services share may hold the service's permits.
func (p *Plan) IsProxiedAtSharedEdges(service string) bool {
	hasEdge := func(only string) bool {
		return slices.ContainsFunc(p.Edges, func(e *EdgePlacement) bool { return e.Only == only })
	}
	s := p.service(service)
	return s != nil && s.Handler == "http" && !s.Isolated && hasEdge("") && !hasEdge(service)
}
