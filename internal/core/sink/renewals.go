package sink

import (
	"slices"
	"time"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

const (
	// renewalsPerLease leaves most of the lease for an authority failover.
	renewalsPerLease = 12
	renewRetry       = 25 * time.Millisecond
)

// renewals keeps the views of all the partitions in one log current, with one question to each shard for them all.
// So a partition with nothing to do needs no step, and its view is current when its next effect comes.
type renewals struct {
	shards []*renewal
	// keeper is the view whose leader wakes for the next question: the last to have moved that time.
	keeper *view
}

// renewal is the questions to one shard.
type renewal struct {
	shard topology.GroupID
	// views only grows.
	views []*shardView
	// askedAt is when the last question was sent.
	askedAt, nextAsk replica.Instant
}

// join has a question asked for the view at the next step.
func (rs *renewals) join(s *shardView) {
	at := slices.IndexFunc(rs.shards, func(r *renewal) bool { return r.shard == s.shard.ID })
	if at < 0 {
		at, rs.shards = len(rs.shards), append(rs.shards, &renewal{shard: s.shard.ID})
	}
	r := rs.shards[at]
	r.views, r.nextAsk = append(r.views, s), 0
}

// step is part of the step of the view's leader. It asks the questions that are due, and returns when that leader must
// run again.
func (rs *renewals) step(v *view, now replica.Instant) replica.Instant {
	wake := replica.Never
	for _, r := range rs.shards {
		if now >= r.nextAsk {
			rs.ask(v, r, now)
		}
		wake = min(wake, r.nextAsk)
	}
	if rs.keeper != v {
		return replica.Never
	}
	return wake
}

// ask counts the lease from before the question left. Counting from the answer
// would make a delayed reply look fresh.
//
// All of a node's logs ask at the same moments, so that a shard confirms its leadership once for them all.
// A question does not wait for the last one: that may be lost, and a busy shard's late answer still counts.
func (rs *renewals) ask(asker *view, r *renewal, askedAt replica.Instant) {
	lease, views := asker.leader.Map().Lease(), r.views
	period := lease / renewalsPerLease
	r.askedAt, r.nextAsk, rs.keeper = askedAt, (askedAt/period+1)*period, asker
	options := replica.CallOptions{Timeout: lease, Urgent: true}
	request := &pb.Renew{Partition: uint32(views[0].of.partition), LowOnDisk: asker.leader.LowOnDisk()}
	for _, s := range views[1:] {
		request.Neighbors = append(request.Neighbors, uint32(s.of.partition))
	}
	replica.Call(asker.leader, r.shard, request, options, func(reply *pb.Renewed, err error) {
		if err != nil || len(reply.Neighbors) != len(request.Neighbors) {
			if askedAt == r.askedAt {
				r.nextAsk, rs.keeper = min(r.nextAsk, askedAt+renewRetry), asker
			}
			return
		}
		views[0].hear(reply, askedAt, lease)
		for i, s := range views[1:] {
			s.hear(reply.Neighbors[i], askedAt, lease)
		}
	})
}
