package config

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/replica/peer"
	"github.com/rootfence/rootfence/internal/wire/limits"
)

// probeTimeout is how long CheckFree waits at an address.
const probeTimeout = 500 * time.Millisecond

// moveIDSize is the random bytes in a Plan.MoveID.
const moveIDSize = 8

func checkMoveID(id string) error {
	if raw, err := hex.DecodeString(id); id != "" && (err != nil || len(raw) != moveIDSize) {
		return fmt.Errorf("moveId %.40q is not %d hexadecimal digits; copy it from another node", id, 2*moveIDSize)
	}
	return nil
}

// Relocation is a node's planned change of address.
type Relocation struct {
	// Entry is what the cluster map needs to know of it.
	Entry *apiv1.Node

	node *Placement
	// settings is its node.json, which an operator may have edited since the plan wrote it.
	settings Settings
	// listed is its peer address in the map that the plan last saw.
	listed string
	// before is its peer address by its own files. A command that is repeated finds the new one there.
	before string
	// claims has the new addresses at which only another program could answer.
	claims []string
}

// Relocate plans for a node to be at another host, or at other ports. With no port it keeps those that it has.
func (p *Plan) Relocate(dir, name string, site Site) (*Relocation, error) {
	listed, err := control.FindNode(p.Map, name)
	if err != nil || p.Node(name) == nil {
		return nil, fmt.Errorf("no node is named %q; `rootfence status` shows the names", name)
	}
	r := &Relocation{node: p.Node(name), listed: listed.PeerAddress}
	if err := ReadJSON(SettingsPath(dir, name), &r.settings); err != nil {
		return nil, err
	}
	if site.OperatorPort != 0 && !r.settings.Authority {
		return nil, fmt.Errorf("%s is no authority node, and only those have an operator port; leave it out", name)
	}
	site.Host = cmp.Or(site.Host, r.node.Host)
	if !slices.ContainsFunc(p.Description.Machines, func(m Machine) bool { return m.Host == site.Host }) {
		site.Zone = listed.Zone
	}
	machine, err := p.machineAt(site)
	if err != nil {
		return nil, err
	}
	had, hadHost := r.settings.ports(), r.node.Host
	r.before = r.node.address(r.settings.PeerListen)
	r.node.Host = site.Host
	r.node.OperatorListen = r.settings.OperatorListen
	r.node.listenAt(site)
	r.settings.listenAt(site)
	if err := r.settings.check(); err != nil {
		return nil, fmt.Errorf("node %s: %w", name, err)
	}
	if ports := slices.Sorted(slices.Values(r.settings.ports())); len(slices.Compact(ports)) < len(r.settings.ports()) {
		return nil, fmt.Errorf("%s would listen on one port twice; choose another --operator-port", name)
	}
	moved := &Placement{Host: site.Host, Settings: r.settings}
	r.Entry = &apiv1.Node{Name: name, Url: moved.url(moved.Listen), PeerAddress: moved.address(moved.PeerListen)}
	r.Entry.Zone = machine.Zone
	others := p.portsOn(site.Host, r.node)
	for _, port := range r.settings.ports() {
		// A machine may have changed its address, and then the node itself answers at the ports that it had.
		if !slices.Contains(had, port) || site.Host != hadHost && slices.Contains(others, port) {
			r.claims = append(r.claims, net.JoinHostPort(site.Host, strconv.Itoa(port)))
		}
	}
	return r, nil
}

// CheckFree refuses a new address at which something answers, since the node could not start there.
func (r *Relocation) CheckFree(ctx context.Context) error {
	dialer := net.Dialer{Timeout: probeTimeout}
	for _, address := range r.claims {
		if conn, err := dialer.DialContext(ctx, "tcp", address); err == nil {
			return errors.Join(conn.Close(), fmt.Errorf("%s is in use, so %s could not start; nothing was changed: "+
				"choose other ports, or first stop what listens there", address, r.node.Name))
		}
	}
	return nil
}

func (s *Settings) ports() (ports []int) {
	for _, address := range s.listeners() {
		_, text, _ := net.SplitHostPort(*address)
		port, _ := strconv.Atoi(text)
		ports = append(ports, port)
	}
	return ports
}

// portsOn returns the ports of the host's nodes, except one's.
func (p *Plan) portsOn(host string, except *Placement) (ports []int) {
	for _, n := range p.Nodes {
		if n.Host == host && n != except {
			ports = append(ports, n.ports()...)
		}
	}
	for _, e := range p.Edges {
		if e.Host == host {
			ports = append(ports, e.port().ports()...)
		}
	}
	return ports
}

// listeners returns every address that the node listens on, in the order of their ports.
func (s *Settings) listeners() []*string {
	all := slices.Concat([]*string{&s.Listen, &s.PeerListen}, s.serviceListeners(), []*string{&s.OperatorListen})
	return slices.DeleteFunc(all, unset)
}

func (s *Settings) serviceListeners() (all []*string) {
	for i := range s.Services {
		all = append(all, &s.Services[i].Listen, &s.Services[i].ClientListen)
	}
	return slices.DeleteFunc(all, unset)
}

func unset(address *string) bool { return *address == "" }

func (s *Settings) listenAt(site Site) {
	for i, address := range s.listeners() {
		_, port, _ := net.SplitHostPort(*address)
		if site.Port != 0 {
			port = strconv.Itoa(site.Port + i)
		}
		*address = net.JoinHostPort(listenHost(site.Host), port)
	}
	if site.OperatorPort != 0 {
		s.OperatorListen = net.JoinHostPort(listenHost(site.Host), strconv.Itoa(site.OperatorPort))
	}
	if s.TLS == nil && !limits.IsLoopback(site.Host) {
		s.TLS = &ClientTLS{}
	}
}

// SaveRelocation writes the node's settings, a certificate for its new host, and its URLs in cluster.json and in each
// edge.json. The map is the cluster's, with the change in it. If it is nil, the move is offline: each node's settings
// get the new address instead, and all files get a new MoveID until every such move is taken back.
func (p *Plan) SaveRelocation(dir string, r *Relocation, m *apiv1.ClusterMap) error {
	p.Map = cmp.Or(m, p.Map)
	entry, err := control.FindNode(p.Map, r.node.Name)
	if err != nil {
		return err
	}
	entry.Url = r.Entry.Url
	switch {
	case m != nil:
		p.SettledMoveID = p.MoveID
	case r.takesLastMoveBack():
		p.MoveID = p.SettledMoveID
	case p.MoveID == "" || r.before != r.Entry.PeerAddress:
		p.MoveID = hex.EncodeToString(random(moveIDSize))
	}
	for _, n := range p.Nodes {
		n.MoveID = p.MoveID
	}
	if err := errors.Join(p.Save(dir), WriteJSON(SettingsPath(dir, r.node.Name), &r.settings)); err != nil {
		return err
	}
	if err := p.WriteKeys(dir, r.node); err != nil {
		return err
	}
	for _, n := range p.Nodes {
		if err := r.tell(SettingsPath(dir, n.Name), p.MoveID, m == nil); err != nil {
			return err
		}
	}
	file, err := client.ReadClusterFile(ClusterFilePath(dir))
	if err != nil {
		return err
	}
	moved := clusterEntries(dir, &Placement{Host: r.node.Host, Settings: r.settings})
	for i, old := range file.Nodes {
		if at := slices.IndexFunc(moved, sameEntry(old)); at >= 0 {
			file.Nodes[i] = moved[at]
			file.Nodes[i].Argv = old.Argv
		}
	}
	file.CAFile, file.MoveID = cmp.Or(file.CAFile, p.ClusterFile(dir).CAFile), p.MoveID
	return errors.Join(WriteClusterFile(dir, file), p.writeEdges(dir))
}

// IsListed reports that the new address is the one that the map has for the node.
func (r *Relocation) IsListed() bool { return r.Entry.PeerAddress == r.listed }

// takesLastMoveBack reports that every node is then at its address in the map.
func (r *Relocation) takesLastMoveBack() bool {
	return r.IsListed() && !slices.ContainsFunc(r.settings.MovedPeers, func(m peer.Move) bool {
		return m.Node != r.node.Name && m.From != m.To
	})
}

// tell enters the relocation in one node's movedPeers or, once the map has it, takes it out.
func (r *Relocation) tell(path, moveID string, pending bool) error {
	var settings Settings
	if err := ReadJSON(path, &settings); err != nil {
		return err
	}
	moves := slices.DeleteFunc(slices.Clone(settings.MovedPeers), func(m peer.Move) bool {
		return m.Node == r.node.Name
	})
	if pending {
		moves = append(moves, peer.Move{Node: r.node.Name, From: r.listed, To: r.Entry.PeerAddress, URL: r.Entry.Url})
	}
	if slices.Equal(moves, settings.MovedPeers) && settings.MoveID == moveID {
		return nil
	}
	settings.MovedPeers, settings.MoveID = moves, moveID
	return WriteJSON(path, &settings)
}
