package authority

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/schedule"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

const (
	// callTimeout bounds what a paused leader of another group costs one attempt.
	callTimeout = 400 * time.Millisecond
	retryDelay  = 25 * time.Millisecond
)

// role is a shard's leader.
type role struct {
	*machine
	leader    replica.Leader
	timers    timers
	scheduler *schedule.Scheduler[command]
	// hurried says that a revoke waits for the next entry.
	hurried bool
	// stormUntil is a short while after the last cut. Until then, more entries and fences are expected soon.
	stormUntil replica.Instant

	// revokes has every root that is cut and not final.
	revokes map[ident.Root]*revoke
	// unanswered counts those that are not acknowledged. Until massUntil, many of those are making progress.
	unanswered int
	massUntil  replica.Instant
	// changed has the revokes with news that Step has yet to act on.
	changed []*revoke
	// complete has the revokes whose evidence waits for room. evidenceBytes is how much is on its way into the log.
	complete      []*revoke
	evidenceBytes int
	// unmarked has, oldest first, the revokes that may have to be marked as slow.
	unmarked []*revoke
	waiters  map[ident.Root][]*waiter

	links     map[uint32]*link
	linkOrder []*link
	neighbors []*neighbor
	// rebinding counts the carriers of the rebinds under way.
	rebinding int
	// lowUntil has the partitions that have said that they are low on disk.
	lowUntil map[uint32]replica.Instant
	// servingUntil has, for each partition, the end of the lease that it last asked this leader for.
	servingUntil map[uint32]replica.Instant
	// trimAt is when the feeds are next cut down to what is undelivered.
	trimAt    replica.Instant
	watchlist watchlist
}

func (m *machine) Lead(leader replica.Leader) replica.Role {
	r := &role{
		machine: m, leader: leader, revokes: map[ident.Root]*revoke{}, waiters: map[ident.Root][]*waiter{},
		links: map[uint32]*link{}, lowUntil: map[uint32]replica.Instant{}, servingUntil: map[uint32]replica.Instant{},
	}
	m.version = leader.Version()
	r.scheduler = schedule.New(r.proposeBatch, shedCommands)
	r.resume()
	return r
}

func (r *role) Request(request proto.Message, reply replica.Reply) {
	if !r.owns(request) {
		reply(nil, reason.Invalid.Errorf(
			"shard %s does not own a root in this %T; check that all nodes share one map", r.group.Name, request))
		return
	}
	switch request := request.(type) {
	case *pb.Authorize:
		r.takeAuthorize(request, replica.AnswerTo(request, reply))
	case *pb.Spawns:
		r.takeSpawns(request, replica.AnswerTo(request, reply))
	case *pb.Enroll:
		r.takeEnroll(request, replica.AnswerTo(request, reply))
	case *pb.Rebinds:
		r.takeRebinds(request, replica.AnswerTo(request, reply))
	case *pb.Adopts:
		r.takeAdopts(request, replica.AnswerTo(request, reply))
	case *pb.Releases:
		r.takeReleases(request, replica.AnswerTo(request, reply))
	case *pb.CheckRoots:
		r.checkRoots(request, replica.AnswerTo(request, reply))
	case *pb.Cut:
		r.takeCut(request, replica.AnswerTo(request, reply))
	case *pb.Renew:
		r.renew(request, replica.AnswerTo(request, reply))
	case *pb.Delivered:
		r.gather(request.Leaves)
		reply(&pb.Empty{}, nil)
	case *pb.StoreRevisions:
		r.takeRevisions(request, replica.AnswerTo(request, reply))
	case *pb.ListUnsigned:
		r.listUnsigned(request, replica.AnswerTo(request, reply))
	case *pb.GetGauges:
		reply(r.gauges(), nil)
	case *pb.Pin:
		r.takePin(request, replica.AnswerTo(request, reply))
	case *pb.Inspect:
		r.takeInspect(request, replica.AnswerTo(request, reply))
	default:
		r.leader.Read(func() { r.read(request, reply) })
	}
}

// owns checks the keys in a request that changes state, since a malformed one
// in the log would stop every replica.
func (r *role) owns(request proto.Message) bool {
	root := func(key []byte) bool {
		return len(key) > 0 && ident.RootLen(key) == len(key) && r.group.Owns(ident.Root(key).Slot())
	}
	carrier := func(key []byte) bool { return len(key) > 4 && root(key[:len(key)-4]) }
	switch request := request.(type) {
	case *pb.Authorize:
		return len(request.Root) <= ident.MaxRootName && r.group.Owns(ident.SlotOf(request.Root))
	case *pb.Spawns:
		return all(request.Spawns, func(s *pb.Spawn) bool { return carrier(s.Parent) && len(s.Children) > 0 })
	case *pb.Enroll:
		return root(request.Root)
	case *pb.Rebinds:
		return all(request.Rebinds, func(b *pb.Rebind) bool {
			return all(b.Carriers, carrier) && len(b.To) > 0 && ident.RootLen(b.To) == len(b.To)
		})
	case *pb.Adopts:
		return all(request.Adopts, func(a *pb.Adopt) bool { return root(a.Root) })
	case *pb.Releases:
		return all(request.Releases, func(r *pb.RootRelease) bool { return carrier(r.GetRelease().GetCarrier()) })
	case *pb.GetEnded:
		return all(request.Carriers, carrier)
	case *pb.CheckRoots:
		return all(request.Roots, root)
	case *pb.Cut:
		return all(request.Roots, root)
	}
	return true
}

func all[T any](items []T, ok func(T) bool) bool {
	for _, item := range items {
		if !ok(item) {
			return false
		}
	}
	return true
}

func (r *role) Step() replica.Instant {
	r.trim()
	now := r.leader.Now()
	r.timers.fire(now)
	r.advance(now)
	wake := min(r.deliver(now), r.callNeighbors(now), r.scheduler.Step(now), r.trimAt)
	return min(wake, r.timers.next())
}

// decide keeps a request that changes nothing out of the log. Plan returns its result, and whether it
// would change state. If so, write proposes it. If not, done gets the result once the leadership is
// confirmed, since a newer leader could know otherwise.
func decide[T any](r *role, plan func() (result T, writes bool), done func(T), write func()) {
	planNow := func() (T, bool) {
		r.manifestLimit = int(r.leader.Map().Proto.ManifestLimit)
		return plan()
	}
	if _, writes := planNow(); writes {
		write()
		return
	}
	r.leader.Read(func() {
		if result, writes := planNow(); writes {
			write()
		} else {
			done(result)
		}
	})
}

// takePin stores the pin if it has roots, and otherwise only reads.
func (r *role) takePin(p *pb.Pin, reply replica.Answer[*pb.Pin]) {
	done := func(res result) { reply(res.pin, res.refusal) }
	if len(p.Roots) == 0 {
		r.leader.Read(func() { done(r.pin(p)) })
		return
	}
	r.submitNow(&pb.ShardEntry{Command: &pb.ShardEntry_Pin{Pin: p}}, len(p.Roots)/16, done)
}

var errLowOnDisk = reason.Overloaded.Errorf(
	"a disk of the authority is nearly full; try again once an operator has freed space")

func (r *role) takeAuthorize(a *pb.Authorize, reply replica.Answer[*apiv1.RootEpoch]) {
	plan := func() (result, bool) { return r.planAuthorize(a) }
	decide(r, plan, func(res result) { reply(res.epoch, res.refusal) }, func() { r.proposeAuthorize(a, reply) })
}

// proposeAuthorize sends along the routes that the shard lacks, because a replica's
// own copy of the map may be older than the entry.
func (r *role) proposeAuthorize(a *pb.Authorize, reply replica.Answer[*apiv1.RootEpoch]) {
	if r.leader.LowOnDisk() {
		reply(nil, errLowOnDisk)
		return
	}
	a = proto.CloneOf(a) // The caller may still hold it.
	a.Layouts = r.chooseLayouts(a.Root, a.Services)
	services, layouts := a.Services, a.Layouts
	if a.AfterEpoch > 0 {
		previous := r.root(ident.NewRoot(a.Root, a.AfterEpoch))
		services, layouts = previous.GetServices(), previous.GetLayouts()
	}
	if err := r.checkPartitionDisks(services, ident.SlotOf(a.Root), layouts); err != nil {
		reply(nil, err)
		return
	}
	entry := &pb.ShardEntry{Command: &pb.ShardEntry_Authorize{Authorize: a}}
	for _, service := range a.Services {
		if r.routes.Get(service) != nil {
			continue
		}
		route := &pb.Route{Service: service}
		for _, g := range r.leader.Map().Partitions(service) {
			partition := &pb.RoutePartition{Group: uint32(g.ID), LastSlot: uint32(g.Last)}
			if g.Layout == 0 {
				route.Partitions = append(route.Partitions, partition)
			}
		}
		if route.Partitions == nil {
			reply(nil, reason.Unavailable.Errorf(
				"shard %s has not yet heard of the service %q; try again", r.group.Name, service))
			return
		}
		entry.Routes = append(entry.Routes, route)
	}
	c := command{entry: entry, applied: func(res result) { reply(res.epoch, res.refusal) }}
	r.submitLive(ident.NewRoot(a.Root, a.AfterEpoch+1), schedule.Cost(2, proto.Size(a)), c)
}

func (r *role) after(delay time.Duration, run func()) *timer {
	return r.timers.add(r.leader.Now()+delay, run)
}
