package replica

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/replica/calls"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// Peers says what other nodes may tell this one.
type Peers = calls.Peers

// TrustAll is the Peers of a simulation or an experiment, in which every node is honest.
type TrustAll struct{}

// IsReplica implements Peers.
func (TrustAll) IsReplica(topology.NodeID, topology.GroupID) bool { return true }

// CheckRequest implements Peers.
func (TrustAll) CheckRequest(topology.NodeID, topology.GroupID, proto.Message) error { return nil }

// CheckReply implements Peers.
func (TrustAll) CheckReply(topology.GroupID, proto.Message) error { return nil }

// fromReplica wraps the handling of a frame that only the group's replicas may send.
func (n *Node) fromReplica(from topology.NodeID, event func(*replica)) func(*replica) {
	return func(r *replica) {
		if n.config.Peers.IsReplica(from, r.id) || r.hasHeardOf(from) {
			event(r)
		} else {
			n.warnRarely("dropped a frame from a node that is not in its group", "from", from, "group", r.id)
		}
	}
}

// hasHeardOf reports that the log, or a replica's answer to a poll, names a member that the map does not.
// A standby may be such a member.
func (r *replica) hasHeardOf(node topology.NodeID) bool {
	reported := func(p *peer) bool {
		return p.report != nil && slices.Contains(p.report.members, node) || slices.Contains(p.namedEarlier, node)
	}
	return r.log != nil && (slices.Contains(r.namedMembers(), node) || slices.ContainsFunc(r.restart.peers, reported) ||
		slices.Contains(r.restart.newestStandbys(), node))
}

// warnRarely logs at most once a second, since another node decides how often it is called.
func (n *Node) warnRarely(message string, args ...any) {
	second := int64(n.shell.Now().Seconds()) + 1
	if n.complainedAt.Swap(second) != second {
		n.config.Log.Warn(message, args...)
	}
}
