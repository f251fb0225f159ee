package control

import (
	"crypto/sha256"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// FindFirstUpstream returns the digest of the upstream that a proxy's nodes were first configured with, or "".
func FindFirstUpstream(state *pb.ControlState, service string) string {
	return find(state.FirstUpstreams, func(u *pb.FirstUpstream) bool { return u.Service == service }).GetDigest()
}

// noteFirstUpstream needs no key: it comes from one of the service's nodes, and only the first counts.
func (r *role) noteFirstUpstream(first *pb.FirstUpstream, reply replica.Answer[*pb.Empty]) {
	d := &draft{ControlState: r.proposed}
	// On old disks, a new version of the state could hide that they are old.
	if d.clusterVersion() < topology.FifthVersion || d.service(first.Service) == nil || r.leader.Suspect() {
		reply(nil, reason.Unavailable.Errorf("the control group cannot note an upstream yet; try again"))
		return
	}
	if err := limits.Text("the digest of an upstream", first.Digest, 2*sha256.Size); err != nil {
		reply(nil, err)
		return
	}
	entry := &pb.ControlEntry{}
	if FindFirstUpstream(r.proposed, first.Service) == "" {
		next := proto.CloneOf(r.proposed)
		next.Version++
		next.FirstUpstreams = append(next.FirstUpstreams,
			&pb.FirstUpstream{Service: first.Service, Digest: first.Digest})
		entry.State, r.proposed = next, next
	}
	r.propose(entry, func() { reply(&pb.Empty{}, nil) })
}
