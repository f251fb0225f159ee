package control

import (
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

// The scrubber's cursor and findings are kept apart from the ControlState. They change often, and every node would
// otherwise have to fetch and save the whole state each time.

func (m *machine) scrub() *pb.Scrub {
	if scrub := m.scrubs.Get(stateKey); scrub != nil {
		return scrub
	}
	return &pb.Scrub{}
}

// applyScrub compares the revisions, so that a deposed leader's node cannot erase its successor's findings.
func (m *machine) applyScrub(next *pb.Scrub) (saved bool) {
	if saved = next.Revision == m.scrub().Revision+1; saved {
		m.scrubs.Put(stateKey, next)
	}
	return saved
}

func (r *role) saveScrub(next *pb.Scrub, reply replica.Answer[*pb.Empty]) {
	if r.leader.Suspect() {
		reply(nil, reason.Unavailable.Errorf("the control group cannot note a scrub yet; try again"))
		return
	}
	r.leader.Propose(store.Encode(&pb.ControlEntry{Format: format, Scrub: next}), func(saved any) {
		if saved == true {
			reply(&pb.Empty{}, nil)
		} else {
			reply(nil, reason.Unavailable.Errorf("another node has noted a scrub meanwhile"))
		}
	})
}
