package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/rootfence/rootfence/internal/wire/topology"
)

// maxProbeBytes lets the few entries that a follower lacks after an election go in one round trip.
const maxProbeBytes = 32 << 10

// shortenProbe leaves a large probe only its first entry. A probe is an append that looks for the end of a follower's
// log, and raft repeats it for each answer to a heartbeat. A follower that returns answers hundreds of those at once.
//
// An empty probe would be accepted by a follower that takes no entries just now, and raft would then send them all.
func (r *replica) shortenProbe(m *raftpb.Message, later []*raftpb.Message) {
	if m.GetType() != raftpb.MsgApp || messageSize(m) <= maxProbeBytes {
		return
	}
	// The search may have ended since the probe was made. The same entries then follow it.
	repeats := func(next *raftpb.Message) bool {
		return next.GetType() == raftpb.MsgApp && next.GetTo() == m.GetTo() &&
			next.GetIndex() < m.GetIndex()+uint64(len(m.Entries))
	}
	state := r.raft.progressOf(topology.NodeID(m.GetTo())).State
	if state == tracker.StateProbe || slices.ContainsFunc(later, repeats) {
		m.Entries = m.Entries[:1]
	}
}
