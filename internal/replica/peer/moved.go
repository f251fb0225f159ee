package peer

import (
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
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
	if found, _ := t.foundAt.Load(topology.NodeID(node.Id)); move == nil || move.URL == "" || found == move.From {
		return node.Url
	}
	return move.URL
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
