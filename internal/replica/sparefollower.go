package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/rootfence/rootfence/internal/wire/topology"
)

const (
	// maxHold and maxHeldBytes bound what the spare follower lacks.
	maxHold      = 10 * time.Millisecond
	maxHeldBytes = 256 << 10
	// The spare gets an entry too once that has taken twice as long as usual to commit, and at least minHedge.
	minHedge = 3 * time.Millisecond
)

// spareFollower holds back a busy leader's appends to one of its two followers.
//
// A commit needs only one of them. The other, the spare, gets several appends at a
// time, and so wakes and syncs a fraction as often. This only delays frames and
// keeps their order, so it can cost time and nothing else. All of a node's groups
// choose the same spare and release their appends together, or it would wake for each round anyway.
type spareFollower struct {
	// first is the other follower.
	id, first topology.NodeID
	held      []heldAppend
	bytes     int
	// hurried is set while entries that a revoke waits for are being sent, and then nothing is held.
	hurried bool
	// usualCommit is a moving average.
	usualCommit time.Duration
}

func (t *spareFollower) noteCommit(took time.Duration) {
	const weight = 16
	t.usualCommit += (min(took, maxHold) - t.usualCommit) / weight
}

func (t *spareFollower) hedgeAfter() time.Duration {
	return min(max(2*t.usualCommit, minHedge), maxHold)
}

type heldAppend struct {
	outgoing
	index uint64
	at    Instant
}

// sendMessage sends one of raft's messages, now or with the spare's next.
func (r *replica) sendMessage(m *raftpb.Message) {
	o, t := r.frameMessage(m), &r.spare
	entries := m.GetType() == raftpb.MsgApp && len(m.Entries) > 0
	if entries {
		r.peer(o.to).appendedAt = r.now
	}
	if entries && len(t.held) == 0 {
		t.id = r.chooseSpare()
	}
	if o.to != t.id {
		o.send(r.node)
		return
	}
	busy := entries && r.now-Instant(r.node.lastSpared.Swap(int64(r.now))) < 2*maxHold
	t.bytes += len(o.frame)
	if busy && !t.hurried && t.bytes < maxHeldBytes {
		t.held = append(t.held, heldAppend{o, m.Entries[len(m.Entries)-1].GetIndex(), r.now})
		return
	}
	r.releaseHeld()
	o.send(r.node)
}

// chooseSpare returns 0 unless there are two followers and both keep up.
func (r *replica) chooseSpare() topology.NodeID {
	var room [2]*peer
	followers := room[:0]
	r.eachFollower(func(p *peer, progress tracker.Progress) {
		if !progress.IsLearner && progress.State == tracker.StateReplicate {
			followers = append(followers, p)
		}
	})
	if len(followers) != 2 || len(r.members.voters) != 3 {
		return 0
	}
	// Each of three nodes prefers the one after it, which spreads the work.
	first, spare := followers[0], followers[1]
	if first.id < r.node.self && r.node.self < spare.id {
		first, spare = spare, first
	}
	if r.now-spare.heard < 2*tickInterval && uint64(first.id) == r.node.lastLate.Load() {
		first, spare = spare, first
	}
	r.spare.first = first.id
	return spare.id
}

func (r *replica) releaseHeld() {
	t := &r.spare
	for _, h := range t.held {
		h.send(r.node)
	}
	clear(t.held)
	t.held, t.bytes = t.held[:0], 0
}

// stepSpare releases the held appends if they are due, or says when they will be.
func (r *replica) stepSpare() (wake Instant) {
	held := r.spare.held
	if len(held) == 0 {
		return Never
	}
	wake, hedgeAt := nextMultiple(held[0].at, maxHold), Never
	if i := slices.IndexFunc(held, func(h heldAppend) bool { return h.index > r.commit }); i >= 0 {
		hedgeAt = held[i].at + r.spare.hedgeAfter()
	}
	if r.now < min(wake, hedgeAt) {
		return min(wake, hedgeAt)
	}
	if r.now >= hedgeAt {
		r.node.lastLate.Store(uint64(r.spare.first))
	}
	r.releaseHeld()
	return Never
}
