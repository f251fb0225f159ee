package sink

import (
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/schedule"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

// role is a partition's leader.
type role struct {
	*machine
	leader replica.Leader
	view   *view
	lists  lists
	expiry expiry
	// since is when it began to lead.
	since replica.Instant

	scheduler *schedule.Scheduler[waitingOp]
	reserved  reservations

	// deliveries has those that brought fences, and then those that only ask for leaves.
	deliveries []*delivery
	// drained has the fenced roots whose last permit has closed since the last step.
	drained []ident.Root
}

func (m *machine) Lead(leader replica.Leader) replica.Role {
	r := &role{machine: m, leader: leader, view: newView(leader, m.names.Group, m.record), since: leader.Now()}
	r.scheduler, r.reserved.byRoot = schedule.New(r.proposeOps, r.shedOps), map[ident.Root]int{}
	return r
}

func (r *role) Request(request proto.Message, reply replica.Reply) {
	switch request := request.(type) {
	case *pb.Ops:
		r.takeOps(request, replica.AnswerTo(request, reply))
	case *pb.Deliver:
		r.deliver(request, replica.AnswerTo(request, reply))
	case *pb.ListAcceptances:
		r.takeListAcceptances(request, replica.AnswerTo(request, reply))
	case *pb.ListPermits:
		r.takeList(request, replica.AnswerTo(request, reply))
	case *pb.AwaitFence:
		r.takeAwaitFence(request, replica.AnswerTo(request, reply))
	case *pb.GetAmendments:
		r.leader.Read(func() { reply(r.amendments(request), nil) })
	case *pb.ListAudit:
		r.leader.Read(func() { reply(r.audit.List(request), nil) })
	case *pb.GetGauges:
		reply(r.gauges(), nil)
	default:
		reply(nil,
			reason.Invalid.Errorf("partition %s does not serve %T; upgrade its nodes", r.names.Group.Name, request))
	}
}

func (r *role) Step() replica.Instant {
	r.roots.Trim()
	now := r.leader.Now()
	r.reportDrained()
	return min(r.view.step(r.names.Group.ID, now), r.endDeclared(now), r.scheduler.Step(now),
		r.answerDeliveries(now), r.serveLists(now), r.wakeResolvers(now))
}
