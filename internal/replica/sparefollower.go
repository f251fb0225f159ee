package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/rootfence/rootfence/internal/wire/topology"
)

const (
	// maxHold and maxHeldBytes bound what the spare follower lacks.
	maxHold      = 20 * time.Millisecond
	maxHeldBytes = 256 << 10
	// hedgeAfter is how long an entry may stay uncommitted before the spare gets it too.
	hedgeAfter = 3 * time.Millisecond
)

// spareFollower holds back a busy leader's appends to one of its two followers.
//
// A commit needs only one of them. The other, the spare, gets several appends at a
// time, and so wakes and syncs a fraction as often. This only delays frames and
// keeps their order, so it can cost time and nothing else.
type spareFollower struct {
	id    topology.NodeID
	held  []heldAppend
	bytes int
	// lastAppend is when the spare's last append was made.
	lastAppend Instant
	// hurried is set while entries that a revoke waits for are being sent, and then nothing is held.
	hurried bool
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
	busy := r.now-t.lastAppend < maxHold
	if entries {
		t.lastAppend = r.now
	}
	t.bytes += len(o.frame)
	if entries && busy && !t.hurried && t.bytes < maxHeldBytes {
		t.held = append(t.held, heldAppend{o, m.Entries[len(m.Entries)-1].GetIndex(), r.now})
		return
	}
	r.releaseHeld()
	o.send(r.node)
}

// chooseSpare returns the follower that has less, or 0 unless there are two and both keep up.
func (r *replica) chooseSpare() (spare topology.NodeID) {
	followers, least := 0, uint64(0)
	r.eachFollower(func(p *peer, progress tracker.Progress) {
		if progress.IsLearner || progress.State != tracker.StateReplicate {
			return
		}
		followers++
		if spare == 0 || progress.Match < least || progress.Match == least && p.id == r.spare.id {
			spare, least = p.id, progress.Match
		}
	})
	if followers != 2 || len(r.members.voters) != 3 {
		return 0
	}
	return spare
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
	wake = held[0].at + maxHold
	for _, h := range held {
		if h.index > r.commit {
			wake = min(wake, h.at+hedgeAfter)
			break
		}
	}
	if r.now < wake {
		return wake
	}
	r.releaseHeld()
	return Never
}
