package sink

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// slotRanges is a set of slots: the first and last slot of each range, big-endian.
type slotRanges []byte

func (rs slotRanges) contain(slot ident.Slot) bool {
	for ; len(rs) >= 4; rs = rs[4:] {
		if uint16(slot) >= binary.BigEndian.Uint16(rs) && uint16(slot) <= binary.BigEndian.Uint16(rs[2:]) {
			return true
		}
	}
	return false
}

// view is a leader's knowledge that it has missed no fence older than a lease.
// It bounds harm before an acknowledgement, and never justifies one.
type view struct {
	leader    replica.Leader
	partition topology.GroupID
	record    *pb.PartitionRecord
	renewals  *renewals
	shards    []*shardView
	// granting is how many of the record's granting shards are watched.
	granting int
}

type shardView struct {
	of    *view
	shard *topology.Group
	// asOf is when the newest question that counts was sent, if confirmed.
	asOf      replica.Instant
	confirmed bool
	// behind has answers that count once the feed has been applied that far.
	behind []answer
}

type answer struct {
	askedAt replica.Instant
	length  uint64
}

func newView(leader replica.Leader, group *topology.Group, record *pb.PartitionRecord, shared *renewals) *view {
	v := &view{leader: leader, partition: group.ID, record: record, renewals: shared}
	for _, shard := range leader.Map().Shards {
		if shard.First <= group.Last && group.First <= shard.Last {
			v.watch(shard)
		}
	}
	return v
}

func (v *view) watch(shard *topology.Group) {
	if !slices.ContainsFunc(v.shards, func(s *shardView) bool { return s.shard.ID == shard.ID }) {
		s := &shardView{of: v, shard: shard, asOf: v.leader.Now()}
		v.shards = append(v.shards, s)
		v.renewals.join(s)
	}
}

// step asks the questions that are due, and returns when it must run again.
func (v *view) step(now replica.Instant) replica.Instant {
	if v.granting != len(v.record.GrantingShards) {
		for _, id := range v.record.GrantingShards {
			v.watch(v.leader.Map().Group(topology.GroupID(id)))
		}
		v.granting = len(v.record.GrantingShards)
	}
	return v.renewals.step(v, now)
}

// hear takes the shard's answer to a question.
func (s *shardView) hear(reply *pb.Renewed, askedAt replica.Instant, lease time.Duration) {
	if reply.Unknown {
		return
	}
	s.behind = slices.DeleteFunc(s.behind, func(a answer) bool { return a.askedAt+lease <= askedAt })
	s.behind = append(s.behind, answer{askedAt, reply.Length})
	s.of.catchUp()
	s.of.updateReserve(uint32(s.shard.ID), reply.ReserveBytes)
}

// catchUp counts the answers whose fences are now applied.
func (v *view) catchUp() {
	for _, s := range v.shards {
		s.behind = slices.DeleteFunc(s.behind, func(a answer) bool {
			counts := a.length <= v.record.Applied[uint32(s.shard.ID)]
			if counts && (!s.confirmed || a.askedAt > s.asOf) {
				s.asOf, s.confirmed = a.askedAt, true
			}
			return counts
		})
	}
}

// current returns the slots of the roots whose view is current.
func (v *view) current(now replica.Instant) slotRanges {
	lease := v.leader.Map().Lease()
	ranges := make(slotRanges, 0, 4*len(v.shards))
	for _, s := range v.shards {
		if s.confirmed && now < s.asOf+lease {
			ranges = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(ranges, uint16(s.shard.First)),
				uint16(s.shard.Last))
		}
	}
	return ranges
}

// age returns the age of the oldest part of the view, and whether all of it is current.
func (v *view) age(now replica.Instant) (age time.Duration, current bool) {
	for _, s := range v.shards {
		age = max(age, now-s.asOf)
	}
	return age, len(v.current(now)) == 4*len(v.shards)
}
