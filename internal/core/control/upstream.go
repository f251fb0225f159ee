package control

import (
	"cmp"
	"crypto/sha256"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

// FindFirstUpstream returns the digest of the upstream that a proxy's nodes were first configured with, or "".
func FindFirstUpstream(state *pb.ControlState, service string) string {
	return find(state.FirstUpstreams, func(u *pb.FirstUpstream) bool { return u.Service == service }).GetDigest()
}

// note takes what one of a service's nodes says of its own configuration, which needs no key.
func (r *role) note(service string, edit func(*draft) error, reply replica.Answer[*pb.Empty]) {
	d := &draft{ControlState: proto.CloneOf(r.proposed)}
	// On old disks, a new version of the state could hide that they are old.
	if d.service(service) == nil || r.leader.Suspect() {
		reply(nil, reason.Unavailable.Errorf("the control group cannot note a configuration yet; try again"))
		return
	}
	if err := cmp.Or(edit(d), r.checkRoom(d.ControlState)); err != nil {
		reply(nil, err)
		return
	}
	entry := &pb.ControlEntry{}
	if !proto.Equal(d.ControlState, r.proposed) {
		d.Version++
		entry.State, r.proposed = d.ControlState, d.ControlState
	}
	r.propose(entry, func() { reply(&pb.Empty{}, nil) })
}

// noteFirstUpstream keeps only the first.
func (d *draft) noteFirstUpstream(first *pb.FirstUpstream) error {
	if FindFirstUpstream(d.ControlState, first.Service) == "" {
		d.FirstUpstreams = append(d.FirstUpstreams, &pb.FirstUpstream{Service: first.Service, Digest: first.Digest})
	}
	return limits.Text("the digest of an upstream", first.Digest, 2*sha256.Size)
}
