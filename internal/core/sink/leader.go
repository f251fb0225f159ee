package sink

import (
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

// role is a partition's leader.
type role struct {
	*machine
	leader replica.Leader
	view   *view
	queue  queue
	lists  lists

	deliveries []*delivery
}

func (m *machine) Lead(leader replica.Leader) replica.Role {
	return &role{machine: m, leader: leader, view: newView(leader, m.names.Group, m.record), queue: queue{perRoot: map[ident.Root]int{}}}
}

func (r *role) Request(request proto.Message, reply replica.Reply) {
	switch request := request.(type) {
	case *pb.Ops:
		r.takeOps(request.Data, reply)
	case *pb.Deliver:
		r.deliver(request, reply)
	case *pb.ListAcceptances:
		r.takeListAcceptances(request, reply)
	case *pb.ListPermits:
		r.takeList(request, reply)
	case *pb.ListAudit:
		r.leader.Read(func() { reply(r.audit.List(request), nil) })
	case *pb.GetGauges:
		reply(r.gauges(), nil)
	default:
		reply(nil, reason.Invalid.Errorf("partition %s does not serve %T; upgrade its nodes", r.names.Group.Name, request))
	}
}

func (r *role) Step() replica.Instant {
	r.roots.Trim()
	now := r.leader.Now()
	return min(r.view.step(r.names.Group.ID, now), r.propose(now), r.answerDeliveries(now), r.serveLists(now))
}
