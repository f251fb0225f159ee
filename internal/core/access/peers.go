package access

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// Peers limits what a node may say to the others, by its identity. It implements replica.Peers.
//
// The authority's nodes are trusted throughout, since they hold the keys that mint tokens and
// sign certificates. Any other node speaks only for the services that it hosts.
type Peers struct {
	// Map returns this node's newest map.
	Map func() *topology.Map
	// Certified returns what a node's certificate says that it hosts: services, or topology.KindAuthority.
	Certified func(topology.NodeID) []string
}

// IsAuthority reports whether the node is one of the authority's.
func (p Peers) IsAuthority(node topology.NodeID) bool { return p.Hosts(node, topology.KindAuthority) }

// Hosts reports whether the node is one of a service's, with a replica or without, or of topology.KindAuthority.
// It needs both sources: a certificate may be older than roles, and a map older than the node.
func (p Peers) Hosts(node topology.NodeID, owner string) bool {
	m := p.Map()
	if m.HasHosted(node, owner) {
		return true
	}
	// A certificate may also be older than a service that has joined the shared sinks.
	standsForOwner := func(certified string) bool { return certified == owner || m.SharesSinks(owner, certified) }
	return slices.ContainsFunc(p.Certified(node), standsForOwner)
}

func (p Peers) hostsPartition(node topology.NodeID, partition uint32) bool {
	g := p.Map().Group(topology.GroupID(partition))
	return g != nil && g.Kind == topology.KindSink && p.Hosts(node, g.Service)
}

// IsReplica reports whether the node may speak as one of the group's replicas, or as its leader.
func (p Peers) IsReplica(node topology.NodeID, group topology.GroupID) bool {
	g := p.Map().Group(group)
	return g != nil && g.HasHad(node)
}

// CheckRequest returns an error unless the node may ask that of the group. Its reason is
// UNAVAILABLE, since an honest node meets it only while one of the two maps is out of date.
func (p Peers) CheckRequest(from topology.NodeID, to topology.GroupID, request proto.Message) error {
	if g := p.Map().Group(to); g != nil && p.mayAsk(from, g, request) {
		return nil
	}
	if change, _ := request.(*pb.ChangeControl); change.GetOperator() != nil {
		return reason.Unavailable.Errorf("node %d is not one of the authority's, and only those take a change "+
			"from an identity; call one of them, or use an operator's API key", from)
	}
	return reason.Unavailable.Errorf("neither its certificate nor the cluster map lets node %d send a %s to group %d; "+
		"use another node, or renew this one's keys with `rootfence rotate tls`",
		from, proto.MessageName(request).Name(), to)
}

func (p Peers) mayAsk(from topology.NodeID, to *topology.Group, request proto.Message) bool {
	switch request := request.(type) {
	case *pb.Renew:
		// A tenant that is newer than this map must not cost the others their views. The shard passes over it.
		m := p.Map()
		foreign := func(neighbor uint32) bool {
			g := m.Group(topology.GroupID(neighbor))
			return g != nil && !p.hostsPartition(from, neighbor)
		}
		return p.hostsPartition(from, request.Partition) && !slices.ContainsFunc(request.Neighbors, foreign)
	case *pb.Delivered:
		foreign := func(leaf *pb.PartitionLeaf) bool { return !p.hostsPartition(from, leaf.Partition) }
		return !slices.ContainsFunc(request.Leaves, foreign)
	case *pb.RecordEvent:
		if strings.HasPrefix(request.Event.GetAction(), "signal-") {
			return p.IsAuthority(from) // Those nodes take the signals of identity providers.
		}
		return request.Event.GetAction() == "vouch" && request.Event.Target == p.Map().Node(from).GetName()
	case *pb.WatchControl:
		return request.Edge == nil || p.IsAuthority(from)
	case *pb.FindEdgesBehind, *pb.GetGauges, *pb.GetScrub:
		return true // Every node serves the Cluster API.
	case *pb.ChangeControl:
		return request.Operator == nil || p.IsAuthority(from) // The control group itself checks an operator's key.
	case *pb.ConfiguredHeaders:
		return p.Hosts(from, request.Service) || p.IsAuthority(from)
	case *pb.FirstUpstream:
		return p.Hosts(from, request.Service) || p.IsAuthority(from)
	case *pb.NoteToolServer:
		return p.Hosts(from, request.Service) || p.IsAuthority(from)
	case *pb.NoteSecrets:
		return p.Hosts(from, request.Service) || p.IsAuthority(from)
	case *pb.Deliver, *pb.AwaitServiceStep, *pb.ConfirmEnded:
		return p.IsAuthority(from)
	}
	return to.Kind == topology.KindSink && p.Hosts(from, to.Service) || p.IsAuthority(from)
}

// CheckReply returns an error if a group's reply speaks for another group.
func (Peers) CheckReply(from topology.GroupID, reply proto.Message) error {
	delivered, _ := reply.(*pb.Delivered)
	for _, leaf := range delivered.GetLeaves() {
		if topology.GroupID(leaf.Partition) != from {
			return reason.OutcomeUnknown.Errorf("group %d answered with a leaf of group %d", from, leaf.Partition)
		}
	}
	return nil
}
