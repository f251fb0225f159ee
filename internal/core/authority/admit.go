package authority

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/schedule"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// lowMemory is how long a partition's word that it is low on disk stands.
const lowMemory = 5 * time.Second

// admitState is what an admitter asks of the replicated state.
type admitState interface {
	records
	planAuthorize(a *pb.Authorize) (_ result, writes bool)
	partitions(services []string, slot ident.Slot, layouts ident.Layouts) []uint32
}

// admitter creates roots, as far as the disks have room for revoking them. Partitions tell it of theirs as they renew.
type admitter struct {
	*loop
	admitState
	liveSubmitter
	clock   *shardClock
	feeds   *feeds
	routes  *store.Table[*pb.Route]
	reserve *pb.Reserve
	// lowUntil has the partitions that have said that they are low on disk.
	lowUntil map[uint32]replica.Instant
	// servingUntil has, for each partition, the end of the lease that it last asked this leader for.
	servingUntil map[uint32]replica.Instant
	beginnings   beginnings
}

var errLowOnDisk = reason.Overloaded.Errorf(
	"a disk or the memory of the authority is nearly full; try again once an operator has made room")

func (r *admitter) takeAuthorize(a *pb.Authorize, reply replica.Answer[*apiv1.RootEpoch]) {
	plan := func() (result, bool) { return r.planAuthorize(a) }
	done := func(res result) { reply(res.epoch, res.refusal) }
	decide(r.loop, plan, done, func() { r.proposeAuthorize(a, reply) })
}

// proposeAuthorize sends along the routes that the shard lacks, because a replica's
// own copy of the map may be older than the entry.
func (r *admitter) proposeAuthorize(a *pb.Authorize, reply replica.Answer[*apiv1.RootEpoch]) {
	if r.leader.LowOnDisk() {
		reply(nil, errLowOnDisk)
		return
	}
	a = proto.CloneOf(a) // The caller may still hold it.
	a.Layouts = r.chooseLayouts(a.Root, a.Services)
	services, layouts := a.Services, a.Layouts
	expires := a.TtlMs != 0
	if a.AfterEpoch > 0 {
		previous := r.root(ident.NewRoot(a.Root, a.AfterEpoch))
		expires = previous.GetTtlMs() != 0
		services, layouts = previous.GetServices(), previous.GetLayouts()
	}
	if expires {
		a.ClockMs = r.clock.ms()
	}
	if err := r.checkPartitionsExist(a, services, layouts); err != nil {
		reply(nil, err)
		return
	}
	if err := r.checkPartitionDisks(services, ident.SlotOf(a.Root), layouts); err != nil {
		reply(nil, err)
		return
	}
	entry := &pb.ShardEntry{Command: &pb.ShardEntry_Authorize{Authorize: a}}
	for _, service := range services {
		if r.routes.Get(service) == nil {
			entry.Routes = append(entry.Routes, routeOf(r.leader.Map(), service))
		}
	}
	root, asked := ident.NewRoot(a.Root, a.AfterEpoch+1), beginningNow(r.leader)
	c := command{entry: entry, applied: func(res result) {
		if res.began {
			r.beginnings.add(root, asked)
		}
		reply(res.epoch, res.refusal)
	}}
	r.submitLive(root, schedule.Cost(2, proto.Size(a)), c)
}

// checkPartitionsExist refuses an epoch whose fence would reach no partition, or another service's. The epoch before
// it may be from a lost cluster, which had partitions that this one lacks.
func (r *admitter) checkPartitionsExist(a *pb.Authorize, services []string, layouts ident.Layouts) error {
	m := r.leader.Map()
	for _, service := range services {
		layout := layouts.Of(service)
		if m.WasRemoved(service) {
			return topology.ErrRemoved(service)
		}
		if isBeingFounded(m, service) && r.routes.Get(service) == nil {
			return reason.Unavailable.Errorf("the service %q has not started yet; try again", service)
		}
		if layout == 0 && r.routes.Get(service) != nil || hasPartition(m, service, layout) {
			continue
		}
		// An added partition that this map lacks may only be newer than the map.
		previous := r.root(ident.NewRoot(a.Root, a.AfterEpoch))
		if previous != nil && (layout == 0 || previous.Loss != nil || m.Group(topology.GroupID(layout)) != nil) {
			return reason.Invalid.Errorf("a restore has lost the partition of %q that the root %q acts at; "+
				"create a root with another id", service, a.Root)
		}
		return reason.Unavailable.Errorf("shard %s has not yet heard of the service %q, or of all its partitions; "+
			"try again", r.group.Name, service)
	}
	return nil
}

// checkPartitionDisks refuses a new root whose fence a partition has no room for.
func (r *admitter) checkPartitionDisks(services []string, slot ident.Slot, layouts ident.Layouts) error {
	// A service without a route has had no root, and is refused from its second on.
	routed := slices.DeleteFunc(slices.Clone(services), func(s string) bool { return r.routes.Get(s) == nil })
	for i, partition := range r.partitions(routed, slot, layouts) {
		if r.leader.Now() < r.lowUntil[partition] {
			return reason.Overloaded.Errorf(
				"a disk or the memory of the service %q is nearly full; try again once an operator has made room",
				routed[i])
		}
	}
	return nil
}

func (r *role) takeSetBlock(s *pb.SetBlock, reply replica.Answer[*pb.BlockRecord]) {
	entry := &pb.ShardEntry{Command: &pb.ShardEntry_SetBlock{SetBlock: s}}
	r.submitNow(entry, 1, func(res result) { reply(res.block, res.refusal) })
}

func (r *role) takeBlockCopy(block *pb.BlockRecord, reply replica.Answer[*pb.BlockRecord]) {
	entry := &pb.ShardEntry{Command: &pb.ShardEntry_CopyBlock{CopyBlock: block}}
	r.submitNow(entry, 1, func(res result) { reply(res.block, nil) })
}

// renew answers only after a majority has confirmed this leadership, or a
// deposed leader could renew a view that lacks the fences of its successor.
func (r *admitter) renew(request *pb.Renew, reply replica.Answer[*pb.Renewed]) {
	r.noteRenewal(request.Partition, request.LowOnDisk)
	m := r.leader.Map()
	for _, partition := range request.Neighbors {
		if m.Group(topology.GroupID(partition)) != nil {
			r.noteRenewal(partition, request.LowOnDisk)
		}
	}
	r.leader.Read(func() {
		answer := r.renewed(request.Partition)
		for _, partition := range request.Neighbors {
			if m.Group(topology.GroupID(partition)) != nil {
				answer.Neighbors = append(answer.Neighbors, r.renewed(partition))
			} else {
				answer.Neighbors = append(answer.Neighbors, &pb.Renewed{Unknown: true})
			}
		}
		reply(answer, nil)
	})
}

func (r *admitter) noteRenewal(partition uint32, lowOnDisk bool) {
	r.noteServing(partition)
	delete(r.lowUntil, partition)
	if lowOnDisk {
		r.lowUntil[partition] = r.leader.Now() + lowMemory
	}
}

func (r *admitter) renewed(partition uint32) *pb.Renewed {
	reserve := uint64(withSpare(r.reserve.FenceBytes[partition], spareFenceBytes))
	return &pb.Renewed{Length: r.feeds.of(partition).length(), ReserveBytes: reserve}
}
