package replica

import (
	"math/bits"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// On a full machine a leader's round can outlast an election's timeout, and a write can wait as long for a core.
// The next leader would be no less busy, and must first take up every revoke under way. So neither ends a leadership.

const (
	// lateAfter is how long after a tick, or the last heartbeats of a late round, the next heartbeats go anyway.
	lateAfter = 2 * tickInterval
	// The disk has stalled if stalledTicks of the leader's last watchedTicks found a slow write waiting.
	watchedTicks, stalledTicks = 20, 10
)

// steadiness tells a leader that is short of cores from one that should hand over.
type steadiness struct {
	// beatAt is when heartbeats last went, and lateAt when a round was last late.
	beatAt, lateAt Instant
	// slow has a bit for each of the last ticks that found a slow write waiting.
	slow uint32
}

// beatIfLate runs between the events and the entries of a round. A leader that is stuck in one of them does
// not get here, and so falls silent as soon as one that is dead.
func (r *replica) beatIfLate() {
	if r.state != raft.StateLeader || r.raft == nil {
		return
	}
	now := r.node.shell.Now()
	if now-r.steady.beatAt < lateAfter {
		return
	}
	r.steady.beatAt, r.steady.lateAt = now, now
	// It has no commit index and confirms no read, so it says no more than the term's first heartbeat did.
	r.eachFollower(func(p *peer, _ tracker.Progress) {
		r.frameMessage(&raftpb.Message{
			Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(r.node.self)), To: new(uint64(p.id)), Term: new(r.term),
		}).send(r.node)
	})
}

// watchDisk runs at each of a leader's ticks.
func (r *replica) watchDisk() {
	s := &r.steady
	s.beatAt, s.slow = r.now, s.slow<<1&(1<<watchedTicks-1)
	if since := Instant(r.node.writer.waitingSince.Load()); since != 0 && r.now-since > slowDisk {
		s.slow |= 1
	}
}

// diskHasStalled forgets a stall sooner than a follower's health does. So one that all shared causes no handover.
func (r *replica) diskHasStalled() bool {
	return bits.OnesCount32(r.steady.slow) >= stalledTicks && r.node.writer.delay(r.now) > stalledDisk
}
