// Package calls carries requests between nodes to the leaders of groups, and their answers back.
//
// # Invariants
//
//   - A request goes only to a node that is known to lead, and is sent again only after that node has said that it did
//     not take it (calls.go).
//   - A node offers each request to its replica at most once, however often the network repeats it (seen.go).
//   - Only the authority's nodes pass a frame on for another (detours.go).
//
// Like package replica, it starts no goroutine, and has no clock or network but its Host's.
package calls

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/replica/frames"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// instant is a time on the Host's clock.
type instant = time.Duration

// Host is the node that a Router belongs to. None of its methods may block.
type Host interface {
	Now() time.Duration
	Map() *topology.Map
	// RoundTrip is about the longest to another node. Every wait for an answer allows for it.
	RoundTrip() time.Duration
	// Send takes ownership of the frame, which may be for this node itself.
	Send(to topology.NodeID, lane frames.Lane, frame []byte)
	// Later runs a reply soon, after those before it.
	Later(reply func())
	// Warn logs rarely, since another node decides how often it is called.
	Warn(message string, args ...any)

	// Offer hands a request to the group's replica, which calls its Reply or its Refuse.
	Offer(group topology.GroupID, request *Request)
	// WonSinceStart reports that a term which this node won is this process's.
	WonSinceStart(group topology.GroupID, term uint64) bool
	// Locate tells what this node knows of a group's leader. It may drop the question, as the network may.
	Locate(group topology.GroupID, tell func(Location))
}

// Peers says what other nodes may tell this one. It is safe for concurrent use.
type Peers interface {
	// IsReplica reports whether a node may speak as one of a group's replicas, or as its leader.
	IsReplica(node topology.NodeID, group topology.GroupID) bool
	// CheckRequest and CheckReply return an error with a reason for a message that must not be used.
	CheckRequest(from topology.NodeID, to topology.GroupID, request proto.Message) error
	CheckReply(from topology.GroupID, reply proto.Message) error
}

// Reply answers a request with a message, or with an error that has a reason.
//
// A message whose GetPartialReply returns true is only a part of the answer, and may come before it any
// number of times. Parts may be lost, repeated or late, so they go only to a caller that asked for them.
type Reply func(proto.Message, error)

// IsPart reports whether a message is only a part of an answer.
func IsPart(message proto.Message) bool {
	part, ok := message.(interface{ GetPartialReply() bool })
	return ok && part.GetPartialReply()
}

// Options says how a call travels.
type Options struct {
	// Timeout is for nodes that are near each other. A few round trips are added to it.
	Timeout time.Duration
	// Urgent calls and their answers never queue behind others, on the network or at the leader.
	Urgent bool
	// Background calls are for evidence, lists and exports. At the leader they give way to all others.
	Background bool
	// Gathered calls carry work that waits for a round anyway, so they do not wake a leader on this node.
	Gathered bool
}

func (o Options) class() Class {
	switch {
	case o.Urgent:
		return Urgent
	case o.Background:
		return Background
	}
	return Normal
}

// Class says how soon a leader takes a request.
type Class uint8

// The classes. Their numbers are on the wire.
const (
	Urgent Class = iota + 3
	Normal
	Background
)

// Request is a call that has reached the node that its caller believes to lead.
type Request struct {
	// Group is the one that was called, which may be any tenant of the replica's log.
	Group   topology.GroupID
	Message proto.Message
	// Term is the leadership that it is meant for.
	Term              uint64
	Class             Class
	Gathered          bool
	Arrived, Deadline time.Duration
	Reply             Reply
	// Refuse says that the request was not taken and may be sent elsewhere.
	Refuse func()
}

// Location is a node's answer to the question of who leads a group.
type Location struct {
	Term   uint64
	Leader topology.NodeID
	// Serving reports that the node itself leads, and takes requests.
	Serving bool
}

// Router is one node's end of all calls. It is safe for concurrent use.
type Router struct {
	self    topology.NodeID
	host    Host
	peers   Peers
	calls   *calls
	detours *detours
	seen    seenRequests
	seekers seekers

	watchlist watchlist
}

// New returns the Router of one process. No earlier process of the node may have had the same run.
func New(self topology.NodeID, run uint64, host Host, peers Peers) *Router {
	n := &Router{self: self, host: host, peers: peers}
	n.watchlist.nodes = map[topology.NodeID]watched{}
	n.calls, n.detours = newCalls(n, run), &detours{router: n, doubted: map[topology.NodeID]*doubt{}}
	return n
}

// Call sends a request to a group's leader, and calls done once with the answer or an error.
func (n *Router) Call(to topology.GroupID, request proto.Message, options Options, done Reply) {
	n.calls.start(to, request, options, done)
}

// LeaderOf returns the node believed to lead the group, or 0.
func (n *Router) LeaderOf(group topology.GroupID) topology.NodeID { return n.calls.leaderOf(group) }

// Learn takes a node's word on whether it leads a group. If this node has begun to, it tells those that have asked.
func (n *Router) Learn(group topology.GroupID, from topology.NodeID, l Location) {
	if from == n.self && l.Serving {
		for _, w := range n.seekers.take(group, n.host.Now()) {
			n.tellLocation(w, group, l)
		}
	}
	n.calls.learn(group, from, l)
}

// PeerStopped ends the calls that a node which has stopped can no longer answer, and sends it no more.
// A node that answers by a detour has not stopped: it is a firewall or a proxy that refuses.
func (n *Router) PeerStopped(node topology.NodeID) {
	if !n.detours.reach(node) {
		n.calls.abandon(node)
	}
}

// Tell gives another node this one's word on who leads a group, unasked.
func (n *Router) Tell(to topology.NodeID, group topology.GroupID, l Location) {
	n.tellLocation(way{node: to}, group, l)
}

// Callers returns the nodes that have sent a request, in order.
func (n *Router) Callers() []topology.NodeID { return n.seen.callers() }

// Receive takes a frame whose header has been read. It reports false for one that is not a call's, or is damaged.
func (n *Router) Receive(from topology.NodeID, kind frames.Kind, group topology.GroupID, body *codec.Reader) bool {
	switch kind {
	case frames.PassOn:
		n.passOn(from, body)
		return !body.Failed
	case frames.Passed:
		return n.receivePassed(from, body)
	}
	return n.dispatchCall(way{node: from}, kind, group, body)
}

// Step ends the calls that have waited too long, and returns when it wants to run again.
func (n *Router) Step() (wake time.Duration) { return n.calls.step() }

// Close fails the calls that are unanswered, and all later ones.
func (n *Router) Close() { n.calls.close() }
