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

const (
	// renewalsPerLease leaves most of the lease for an authority failover.
	renewalsPerLease = 12
	renewRetry       = 25 * time.Millisecond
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
	leader replica.Leader
	record *pb.PartitionRecord
	shards []*shardView
	// granting is how many of the record's granting shards are watched.
	granting int
}

type shardView struct {
	shard *topology.Group
	// asOf is when the newest question that counts was sent, if confirmed.
	asOf      replica.Instant
	confirmed bool
	// behind has answers that count once the feed has been applied that far.
	behind []answer
	// askedAt is when the last question was sent.
	askedAt, nextAsk replica.Instant
}

type answer struct {
	askedAt replica.Instant
	length  uint64
}

func newView(leader replica.Leader, group *topology.Group, record *pb.PartitionRecord) *view {
	v := &view{leader: leader, record: record}
	for _, shard := range leader.Map().Shards {
		if shard.First <= group.Last && group.First <= shard.Last {
			v.watch(shard)
		}
	}
	return v
}

func (v *view) watch(shard *topology.Group) {
	if !slices.ContainsFunc(v.shards, func(s *shardView) bool { return s.shard.ID == shard.ID }) {
		v.shards = append(v.shards, &shardView{shard: shard, asOf: v.leader.Now()})
	}
}

// step asks the questions that are due, and returns when the next one is.
func (v *view) step(partition topology.GroupID, now replica.Instant) replica.Instant {
	if v.granting != len(v.record.GrantingShards) {
		for _, id := range v.record.GrantingShards {
			v.watch(v.leader.Map().Group(topology.GroupID(id)))
		}
		v.granting = len(v.record.GrantingShards)
	}
	wake := now + time.Second
	for _, s := range v.shards {
		if now >= s.nextAsk {
			v.ask(s, partition, now)
		}
		wake = min(wake, s.nextAsk)
	}
	return wake
}

// ask counts the lease from before the question left. Counting from the answer
// would make a delayed reply look fresh.
//
// All of a node's partitions ask at the same moments, so that a shard confirms its leadership once for them all.
// A question does not wait for the last one: that may be lost, and a busy shard's late answer still counts.
func (v *view) ask(s *shardView, partition topology.GroupID, askedAt replica.Instant) {
	lease := v.leader.Map().Lease()
	period := lease / renewalsPerLease
	s.askedAt, s.nextAsk = askedAt, (askedAt/period+1)*period
	options := replica.CallOptions{Timeout: lease, Urgent: true}
	request := &pb.Renew{Partition: uint32(partition), LowOnDisk: v.leader.LowOnDisk()}
	replica.Call(v.leader, s.shard.ID, request, options, func(reply *pb.Renewed, err error) {
		if err != nil {
			if askedAt == s.askedAt {
				s.nextAsk = min(s.nextAsk, askedAt+renewRetry)
			}
			return
		}
		s.behind = slices.DeleteFunc(s.behind, func(a answer) bool { return a.askedAt+lease <= askedAt })
		s.behind = append(s.behind, answer{askedAt, reply.Length})
		v.catchUp()
		v.updateReserve(uint32(s.shard.ID), reply.ReserveBytes)
	})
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
