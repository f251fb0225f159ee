package sink

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/share"
	"github.com/rootfence/rootfence/internal/base/timing"
	"github.com/rootfence/rootfence/internal/core/ledger"
	"github.com/rootfence/rootfence/internal/core/schedule"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

// role is a partition's leader.
type role struct {
	*machine
	leader    replica.Leader
	neighbors *neighbors
	view      *view
	lists     lists
	expiry    expiry
	archivist *archivist
	// since is when it began to lead.
	since replica.Instant

	// scheduler has the operations that wait for an entry, and searcher those that wait for a search of the store.
	scheduler, searcher *schedule.Scheduler[waitingOp]
	reserved            reservations
	splitting           []waitingOp
	encodedResult       []byte

	// These describe the entries that are being made, or are proposed and not yet applied.
	keysUnderWay   share.Counts
	fencesUnderWay map[ident.Root]int
	// feedsMeetingPermits counts those with a fence whose root may have an open permit.
	feedsMeetingPermits int
	// drafts has the runs that the service has not finished, and proposed those that are not yet applied.
	drafts, proposed []*effectsRun
	// spareRun has the memory of one that has been applied, or is nil.
	spareRun *effectsRun
	// held has the effects that cannot be decided until one of those is applied.
	held []waitingOp

	// deliveries has those that wait for their leaves.
	deliveries     []*delivery
	leavesUnderWay map[ident.Root]int
	// unconfirmed has the fences that this leader may yet confirm, and until when their leaves say so.
	unconfirmed map[ident.Root]replica.Instant
	fenceTimes  timing.Recent[ident.Root, fenceTimes]
	rowReads    rowReads
	// drained has the fenced roots whose last permit has closed since the last step.
	drained []ident.Root
	// stepWaiters wait for suspensions to take hold, or to end.
	stepWaiters []*stepWaiter
	service     serviceSteps
	// refused has the effects that have met a suspension or an open permit since the last step, and refusals which.
	refused  []waitingOp
	refusals []Status
}

func (m *machine) Lead(leader replica.Leader) replica.Role {
	r := &role{
		machine: m, leader: leader, since: leader.Now(),
		fencesUnderWay: map[ident.Root]int{}, leavesUnderWay: map[ident.Root]int{},
		unconfirmed: map[ident.Root]replica.Instant{},
	}
	r.scheduler = schedule.New(r.takeTurn, r.shedOps, leader.Round)
	r.neighbors = replica.Common[neighbors](leader)
	r.view = newView(leader, m.names.Group, m.record, &r.neighbors.renewals)
	r.scheduler.Share(&r.neighbors.effects)
	r.searcher = schedule.New(r.startSearches, r.shedOps, schedule.AtOnce)
	r.archivist = newArchivist(r)
	r.beginServiceSteps()
	return r
}

// IsStarting implements replica.Starter. Until each shard has answered, some effects would get STALE_VIEW.
func (r *role) IsStarting() bool {
	return slices.ContainsFunc(r.view.shards, func(s *shardView) bool { return !s.confirmed })
}

// servedWhileSuspect has what cannot be false on old disks. A delivery is applied, and not answered.
func servedWhileSuspect(request proto.Message) bool {
	switch request := request.(type) {
	case *pb.Deliver:
		return true
	case *pb.GetGauges:
		return !request.Confirmed
	}
	return false
}

func (r *role) Request(request proto.Message, reply replica.Reply) {
	if err := r.archivist.Suspicion(); err != nil && !servedWhileSuspect(request) {
		reply(nil, err)
		return
	}
	switch request := request.(type) {
	case *pb.Ops:
		r.takeOps(request, replica.AnswerTo(request, reply))
	case *pb.Deliver:
		r.takeDelivery(request, replica.AnswerTo(request, reply))
	case *pb.ListAcceptances:
		answer := replica.AnswerTo(request, reply)
		readRows(r, ident.Root(request.Root), answer, func() bool { return r.archivist.list(request, answer) },
			func(rows *ledger.Rows) *pb.AcceptancePage { return r.names.packRows(request, rows) })
	case *pb.GetActivity:
		r.takeGetActivity(request, replica.AnswerTo(request, reply))
	case *pb.ListPermits:
		r.takeList(request, replica.AnswerTo(request, reply))
	case *pb.AwaitSteps:
		r.takeAwaitSteps(request, replica.AnswerTo(request, reply))
	case *pb.AwaitServiceStep:
		r.takeAwaitServiceStep(request, replica.AnswerTo(request, reply))
	case *pb.ConfirmEnded:
		r.takeConfirmEnded(request, replica.AnswerTo(request, reply))
	case *pb.AwaitFence:
		r.takeAwaitFence(request, replica.AnswerTo(request, reply))
	case *pb.GetAmendments:
		r.takeGetAmendments(request, replica.AnswerTo(request, reply))
	case *pb.ListAudit:
		r.leader.Read(func() { reply(r.audit.List(request), nil) })
	case *pb.GetPosition:
		r.archivist.Position(replica.AnswerTo(request, reply))
	case *pb.FindRows:
		reply(r.findRows(request), nil)
	case *pb.GetGauges:
		if measure := func() { reply(r.archivist.Measure(r.gauges()), nil) }; request.Confirmed {
			r.leader.Read(measure)
		} else {
			measure()
		}
	default:
		reply(nil,
			reason.Invalid.Errorf("partition %s does not serve %T; upgrade its nodes", r.names.Group.Name, request))
	}
}

func (r *role) Step() replica.Instant {
	r.roots.Trim()
	r.showAwaited()
	now := r.leader.Now()
	if r.leader.Suspect() {
		return min(r.archivist.Worker.Step(now), r.scheduler.Step(now))
	}
	r.proposeServiceStep()
	r.reportDrained()
	defer r.answerRefused()
	wake := r.archivist.Worker.Step(now)
	r.archivist.resumeFetched()
	return min(wake, r.view.step(now), r.endDeclared(now),
		r.scheduler.Step(now), r.searcher.Step(now), r.answerDeliveries(now),
		r.serveLists(now), r.wakeResolvers(now), r.answerSteps(now), r.archivist.nextResume(now),
		r.answerServiceSteps(now))
}
