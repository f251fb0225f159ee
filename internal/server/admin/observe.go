package admin

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/backoff"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

var phaseNames = map[pb.ObservationPhase]string{
	control.ObserveOff: "off", control.ObserveStarting: "starting",
	control.ObserveOn: "on", control.ObserveEnding: "ending",
}

func isWaiting(o *pb.Observation) bool {
	return o.GetPhase() == control.ObserveStarting || o.GetPhase() == control.ObserveEnding
}

// Observe implements apiv1.ClusterServer.
func (s *Server) Observe(ctx context.Context, request *apiv1.ObserveRequest) (*apiv1.ObserveResponse, error) {
	err := s.authorizeStatus(ctx)
	if err == nil && request.On != nil {
		_, err = s.operate(ctx, &pb.ChangeControl{Change: &pb.ChangeControl_Observe{Observe: request}})
	}
	if err != nil {
		return nil, err
	}
	if s.config.Cache.Map().Partitions(request.Service) == nil {
		return nil, relay.UnknownService(request.Service)
	}
	state, giveUp := s.config.Cache.State(), time.Now().Add(callTimeout)
	for tries := 1; request.On != nil && isWaiting(control.FindObservation(state, request.Service)) &&
		time.Now().Before(giveUp) && backoff.Wait(ctx, tries); tries++ {
		state = s.config.Cache.State()
	}
	answers := s.survey(ctx, state)
	last := control.FindObservation(state, request.Service)
	reply := &apiv1.ObserveResponse{
		State: phaseNames[last.GetPhase()], MayStillLand: control.MayHaveUnfenced(last),
		Unconfirmed: s.withJustRemoved(behind(state, answers)),
	}
	for _, answer := range answers {
		reply.Requests += answer.GetStatus().GetUnfencedRequests()[request.Service]
	}
	return reply, nil
}

// observedServices returns those that certificates call not fully fenced now.
func observedServices(state *pb.ControlState) (services []string) {
	for _, o := range state.Observations {
		if o.Phase != control.ObserveOff {
			services = append(services, o.Service)
		}
	}
	slices.Sort(services)
	return services
}

// advanceObservations has the node that leads the control group do what each phase waits for, until ctx ends.
func (s *Server) advanceObservations(ctx context.Context) {
	pause.Every(ctx, upkeepInterval, func() {
		state := s.config.Cache.State()
		nonePasses := sync.OnceValue(func() bool { return s.awaitLastPasses(ctx, state) })
		for _, o := range state.Observations {
			if isWaiting(o) && s.config.Host.LeaderOf(topology.Control) == s.config.Self {
				if err := s.advance(ctx, o, nonePasses); err != nil && ctx.Err() == nil {
					s.config.Log.Warn("observe mode has not changed yet", "service", o.Service, "error", err)
				}
			}
		}
	})
}

// awaitLastPasses reports that every node has the state, and that what they let pass before it has expired.
// So nothing waits for an edge or a gateway that has stalled with a node's yes.
func (s *Server) awaitLastPasses(ctx context.Context, state *pb.ControlState) bool {
	return len(s.withJustRemoved(behind(state, s.survey(ctx, state)))) == 0 && pause.For(ctx, passWait)
}

// passWait is longer than a pass, since a clock may run slower, and a request is on its way.
const passWait = limits.UnfencedPass + limits.UnfencedPass/4

// advance ends the shards' marks only once no request can pass, or a
// root that began afterwards could be called fully fenced.
func (s *Server) advance(ctx context.Context, o *pb.Observation, nonePasses func() bool) error {
	ending := o.Phase == control.ObserveEnding
	if ending && !nonePasses() {
		return nil
	}
	shards, mark := s.config.Cache.Map().Shards, &pb.MarkObserved{Service: o.Service, Period: o.Period, Ended: ending}
	err := relay.LeastSettled(relay.Concurrently(len(shards), func(i int) error {
		_, err := control.Ask(ctx, s.config.Host, shards[i].ID, mark, urgent(callTimeout))
		return err
	}))
	if err == nil {
		_, err = control.Ask(ctx, s.config.Host, topology.Control, o, urgent(callTimeout))
	}
	return err
}
