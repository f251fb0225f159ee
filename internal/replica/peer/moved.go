package peer

import (
	"net"
	"net/url"
	"slices"
	"strconv"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// Move says where a node is while the map still has its old address. The control
// group needs it when its own members move, since it cannot change the map until they meet.
type Move struct {
	Node string `json:"node"`
	From string `json:"from"`
	To   string `json:"to"`
	// URL is the node's new one for clients. Release 0.6.0 did not write it.
	URL string `json:"url,omitempty"`
}

// urlAfter returns the node's new URL, given the one in the map. Where the Move has none, the client port has moved
// as the peer port has, which is how every release lays them out. The map's URL may be that of a copy's original.
func (m *Move) urlAfter(listed string) string {
	moved, err := url.Parse(listed)
	if m.URL != "" || err != nil {
		return m.URL
	}
	from, to, host := &url.URL{Host: m.From}, &url.URL{Host: m.To}, moved.Hostname()
	if to.Hostname() != from.Hostname() {
		if host = to.Hostname(); !limits.IsLoopback(host) {
			moved.Scheme = "https"
		}
	}
	moved.Host = net.JoinHostPort(host, strconv.Itoa(portOf(moved)+portOf(to)-portOf(from)))
	return moved.String()
}

// portOf is for addresses that the map or the settings have checked.
func portOf(u *url.URL) int {
	port, _ := strconv.Atoi(u.Port())
	return port
}

// mayHaveMovedBack reports that a peer's Move may have outlived its use. While the map lacks this node's own move,
// the listed addresses may be those of a copy's original. A node then tries one only if its MoveID keeps the original
// out, and if that peer is calling it, and so runs somewhere.
func (t *Transport) mayHaveMovedBack(id topology.NodeID) bool {
	if self := t.clusterMap.Load().Node(t.self); self == nil || t.moveOf(self) == nil {
		return true
	}
	return t.moveID != "" && t.hearsFrom(id)
}

// moveOf returns the Move that applies to a node of the map, or nil.
func (t *Transport) moveOf(node *apiv1.Node) *Move {
	at := slices.IndexFunc(t.moved, func(m Move) bool { return m.Node == node.Name && m.From == node.PeerAddress })
	if at < 0 {
		return nil
	}
	return &t.moved[at]
}

func (t *Transport) addressOf(m *topology.Map, id topology.NodeID) string {
	node := m.Node(id)
	if node == nil || node.Removed {
		return ""
	}
	if move := t.moveOf(node); move != nil {
		return move.To
	}
	return node.PeerAddress
}

// URLOf returns where clients reach a node of the map. That is its Move's URL, unless the node has moved back.
func (t *Transport) URLOf(node *apiv1.Node) string {
	move := t.moveOf(node)
	if found, _ := t.foundAt.Load(topology.NodeID(node.Id)); move == nil || found == move.From {
		return node.Url
	}
	return move.urlAfter(node.Url)
}

// locateMoved keeps a link to each node that has a Move, so that URLOf also knows of a node that gets no frames.
func (t *Transport) locateMoved() {
	for ; t.ctx.Err() == nil; pause(t.ctx, lastRetry, nil) {
		for _, node := range t.clusterMap.Load().Proto.Nodes {
			if id := topology.NodeID(node.Id); id != t.self && t.moveOf(node) != nil {
				if l := t.addLink(route{to: id}); l != nil {
					signal(l.filled)
				}
			}
		}
	}
}
