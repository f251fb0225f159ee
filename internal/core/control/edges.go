package control

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

// An edge uses the proxies' settings under the same lease as a node. It is in the state before its first lease begins,
// and leaves the state only after its last has ended. So a change that every listed edge has confirmed is complete.
// See journal/proxies-at-edges.md.

const (
	// edgeLife is how long a silent edge stays listed. Each leader counts it afresh.
	edgeLife = 2 * KeyLease
	maxEdges = 4096
)

// edgePoll is an edge's last poll, and the version of the state that the edge had then.
type edgePoll struct {
	at      replica.Instant
	version uint64
}

// hearEdge notes a poll, and reports whether its edge is listed.
func (r *role) hearEdge(poll *pb.WatchControl) bool {
	isIt := func(e *pb.EdgeHolder) bool { return e.Holder == poll.Edge.Holder }
	if !slices.ContainsFunc(r.proposed.Edges, isIt) || !slices.ContainsFunc(r.machine.state().Edges, isIt) {
		return false
	}
	r.edges[poll.Edge.Holder] = edgePoll{r.leader.Now(), poll.Version}
	return true
}

func (r *role) joinEdge(edge *pb.EdgeHolder, reply replica.Answer[*pb.ControlState]) {
	d := &draft{ControlState: proto.CloneOf(r.proposed)}
	err := cmp.Or(
		limits.Text("the edge's holder", edge.Holder, limits.Holder),
		limits.Text("the edge's name", edge.Name, limits.Address),
		limits.Count("edges", len(d.Edges)+1, maxEdges))
	// On old disks, a new version of the state could hide that they are old.
	if r.leader.Suspect() {
		err = reason.Unavailable.Errorf("the control group cannot list an edge yet; try again")
	}
	if err != nil {
		reply(nil, err)
		return
	}
	delete(r.edges, edge.Holder)
	d.Edges = slices.DeleteFunc(d.Edges, func(e *pb.EdgeHolder) bool { return e.Holder == edge.Holder })
	// A newer edge may send fields that some member could not read.
	d.Edges = append(d.Edges, &pb.EdgeHolder{Holder: edge.Holder, Name: edge.Name})
	d.Version++
	r.proposed = d.ControlState
	r.propose(&pb.ControlEntry{State: d.ControlState}, func() { reply(d.ControlState, nil) })
}

func (r *role) edgesBehind(version uint64) *pb.EdgesBehind {
	behind := &pb.EdgesBehind{}
	for _, e := range r.machine.state().Edges {
		if r.edges[e.Holder].version < version {
			behind.Names = append(behind.Names, e.Name)
		}
	}
	return behind
}

// dropSilentEdges returns when to look again.
func (r *role) dropSilentEdges(now replica.Instant) replica.Instant {
	wake, kept := replica.Never, make([]*pb.EdgeHolder, 0, len(r.proposed.Edges))
	for _, e := range r.proposed.Edges {
		last, known := r.edges[e.Holder]
		if !known {
			last.at = now
			r.edges[e.Holder] = last
		}
		if end := last.at + edgeLife; end > now || r.leader.Suspect() {
			wake, kept = min(wake, max(end, now+watchTick)), append(kept, e)
		} else {
			delete(r.edges, e.Holder)
		}
	}
	if len(kept) < len(r.proposed.Edges) {
		r.proposed = proto.CloneOf(r.proposed)
		r.proposed.Edges = kept
		r.proposed.Version++
		r.propose(&pb.ControlEntry{State: r.proposed}, func() {})
	}
	return wake
}
