package authorityapi

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/backoff"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// maxServiceWaits bounds ServiceSuspension.WaitingOn.
const maxServiceWaits = 16

const stepUnfenced = "unfenced"

// serviceAnswers is what some services' partitions have said of the step in a state's map.
type serviceAnswers struct {
	state      *pb.ControlState
	partitions []partitionAnswer
}

type partitionAnswer struct {
	group *topology.Group
	asked *pb.ServiceStep
	// restored says that a lost cluster may have had permits open in it.
	restored bool
	// reached is nil if it gave no answer.
	reached *pb.ServiceStepReached
}

func (p partitionAnswer) isApplied() bool { return p.reached.GetApplied().GetStep() >= p.asked.Step }

func (p partitionAnswer) isOverruled() bool {
	return p.isApplied() && p.reached.GetApplied().GetSuspended() != p.asked.Suspended
}

func (p partitionAnswer) isDraining() bool {
	return p.asked.Suspended && !p.isOverruled() && p.reached.GetOpenPermits() > 0
}

// followServiceStep waits until the partitions have applied the state's step and have drained, or the time is up.
// It takes them from the state's own map, since this node's may lack one.
func (a *Server) followServiceStep(
	ctx context.Context, state *pb.ControlState, scope topology.Scope, until time.Time,
) serviceAnswers {
	ctx, cancel := context.WithTimeout(ctx, max(time.Until(until), 0)+replyMargin/2)
	defer cancel()
	var partitions []partitionAnswer
	for _, g := range state.Map.Groups {
		if s := state.Map.Suspended; g.Kind == topology.KindSink && topology.Covers(scope, g.Service) {
			partitions = append(partitions, partitionAnswer{
				group: &topology.Group{ID: topology.GroupID(g.Id), Name: g.Name, Service: g.Service},
				asked: &pb.ServiceStep{Step: s.GetStep(), Suspended: topology.Covers(s, g.Service)},

				restored: awaitsWordOnLostCalls(state, g),
			})
		}
	}
	relay.Concurrently(len(partitions), func(i int) error {
		a.awaitServiceStep(ctx, &partitions[i], until)
		return nil
	})
	return serviceAnswers{state: state, partitions: partitions}
}

// awaitServiceStep asks at least once.
func (a *Server) awaitServiceStep(ctx context.Context, p *partitionAnswer, until time.Time) {
	for {
		wait := nextWait(until)
		request := &pb.AwaitServiceStep{Step: p.asked, WaitMs: uint32(wait.Milliseconds())}
		reply, err := relay.Ask(ctx, a.config.Caller, request, &relay.Call{To: p.group, Urgent: true, Holds: wait})
		if err == nil {
			p.reached = reply
		} else {
			backoff.Wait(ctx, 1)
		}
		if p.isApplied() && !p.isDraining() || nextWait(until) == 0 || ctx.Err() != nil || a.config.Life.Err() != nil {
			return
		}
	}
}

func (answers serviceAnswers) describeEach(standing []*apiv1.ServiceSuspension) *apiv1.ServiceSuspensions {
	out := &apiv1.ServiceSuspensions{}
	for _, s := range standing {
		out.Suspensions = append(out.Suspensions, answers.describe(s))
	}
	return out
}

// describe returns a copy of the suspension that says how far it has come.
func (answers serviceAnswers) describe(standing *apiv1.ServiceSuspension) *apiv1.ServiceSuspension {
	s := proto.CloneOf(standing)
	var admitting, draining, strays []*apiv1.Wait
	for _, p := range answers.partitions {
		service := p.group.Service
		wait := &apiv1.Wait{Step: "fence", Service: service, Group: p.group.Name}
		switch {
		case !s.All && s.Service != service:
			continue
		case !p.isApplied() || p.isOverruled():
			admitting = append(admitting, wait)
		case p.isDraining():
			wait.Step, wait.Carrier, wait.AttemptId = "permit", p.reached.Carrier, p.reached.AttemptId
			draining = append(draining, wait)
		case p.reached.GetAbandonedPermits() > 0:
			wait.Step, wait.AttemptId = "abandoned", p.reached.AbandonedAttemptId
			strays = append(strays, wait)
		case p.restored && !p.reached.GetLostCallsEnded():
			wait.Step = "lost"
			strays = append(strays, wait)
		}
		s.OpenPermits += p.reached.GetOpenPermits()
		s.AbandonedPermits += p.reached.GetAbandonedPermits()
		observed := control.MayHaveUnfenced(control.FindObservation(answers.state, service))
		if observed && !slices.Contains(s.Observed, service) {
			s.Observed = append(s.Observed, service)
		}
	}
	for _, service := range s.Observed {
		strays = append(strays, &apiv1.Wait{Step: stepUnfenced, Service: service})
	}
	switch {
	case len(admitting) > 0:
		s.State = revocation.HoldPending
	case len(draining) > 0:
		s.State = revocation.HoldDraining
	case len(strays) > 0:
		s.State = revocation.HoldForced
	default:
		s.State = revocation.HoldAcknowledged
	}
	waits := slices.Concat(admitting, draining, strays)
	s.WaitingOn = waits[:min(len(waits), maxServiceWaits)]
	return s
}
