package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rootfence/rootfence/internal/wire/topology"
)

// The answers that end a replica's being short only say that others have its entries, and those may lose them next.
// If a segment could not be read, it may then be the last copy. So each replica of that node is *mending* until its
// own store holds all that the group may have committed. Until then the node gives up no segment, and keeps trying it.
// A start that finds a catch-up half done mends too, since the old segments have the rest.
// A store that could not be read hides its whole log in the same way, until the next start tries it again.

// noteUnreadStore is called as the store is set aside.
func (r *replica) noteUnreadStore() {
	if r.log != nil {
		r.had = later(r.had, r.log.last())
	}
	if !r.mending {
		r.node.mendingReplicas.Add(1)
	}
	r.mending, r.mendedAt, r.storeUnread = true, 0, true
	r.setShort(true)
}

func (r *replica) endMending() {
	if r.mending {
		r.mending, r.storeUnread = false, false
		r.node.mendingReplicas.Add(-1)
	}
}

// tickMending has the log checkpointed once it has caught up.
func (r *replica) tickMending() {
	if !r.mending {
		return
	}
	last := r.log.last()
	if r.mendedAt == 0 && r.applied.term == r.term && !r.incomplete() && !r.restart.underFloor(last) {
		r.mendedAt = last.index
	}
	if r.mendedAt = min(r.mendedAt, last.index); r.mendedAt == 0 {
		return
	}
	if r.dueIndex = r.mendedAt; r.saved.index >= r.mendedAt {
		r.endMending()
	}
}

// hidesEntries reports that a segment or store which could not be read may have any entry up to the floor.
func (r *replica) hidesEntries() bool { return r.mending && (r.blind || r.storeUnread) }

// waitsForOthers reports that the group has no leader without this replica, whose disk may yet be read.
// Members that need its answer have restarted, perhaps on old disks. So the group does no more than if it were down.
func (r *replica) waitsForOthers() bool { return r.hidesEntries() && !r.restart.ledWithout }

// overhear takes a message that comes before the replica has joined.
func (r *replica) overhear(from topology.NodeID, m *raftpb.Message) {
	switch m.GetType() {
	case raftpb.MsgHeartbeat, raftpb.MsgApp:
		r.restart.claimant = from
	case raftpb.MsgReadIndexResp:
		r.restart.ledWithout = true
	}
}

// questionClaimant has a leader show that it still is one. One that was deposed sends heartbeats too, and after a loss
// of power only the unread segment may have the later term. This replica answers none, so it is not in the majority.
// model/unread.pml checks this.
func (r *replica) questionClaimant() {
	if to := r.restart.claimant; to != 0 && r.waitsForOthers() {
		r.sendMessage(askToConfirm(r.node.self, to))
	}
	r.restart.claimant = 0
}

// keepsOldSegments reports that one may be the only copy of an entry.
func (n *Node) keepsOldSegments() bool {
	return n.shortReplicas.Load() > 0 || n.mendingReplicas.Load() > 0
}
