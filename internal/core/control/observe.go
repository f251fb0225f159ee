package control

import (
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// The phases of a period in which a service is observed. The proto says what each waits for.
const (
	ObserveOff      = pb.ObservationPhase_OBSERVATION_PHASE_OFF
	ObserveStarting = pb.ObservationPhase_OBSERVATION_PHASE_STARTING
	ObserveOn       = pb.ObservationPhase_OBSERVATION_PHASE_ON
	ObserveEnding   = pb.ObservationPhase_OBSERVATION_PHASE_ENDING
)

// phaseAfter has the phases that wait.
var phaseAfter = map[pb.ObservationPhase]pb.ObservationPhase{ObserveStarting: ObserveOn, ObserveEnding: ObserveOff}

// FindObservation returns the service's last period, or nil if it was never observed.
func FindObservation(state *pb.ControlState, service string) *pb.Observation {
	return find(state.Observations, func(o *pb.Observation) bool { return o.Service == service })
}

// MayHaveUnfenced reports that a request without a token may still land. No permit stands for such a request, so
// that lasts from the start of a period until a person confirms its end. The observation may be nil.
func MayHaveUnfenced(o *pb.Observation) bool { return o.GetEndedPeriod() < o.GetPeriod() }

// CheckUnfencedEnded refuses a person's word about a service at which more such requests could pass.
func CheckUnfencedEnded(state *pb.ControlState, service string) error {
	switch o := FindObservation(state, service); {
	case o == nil:
		return reason.NotFound.Errorf("no service named %.60q has been observed, so nothing was confirmed", service)
	case o.Phase != ObserveOff:
		return reason.Invalid.Errorf("observe mode has not ended at %s, so nothing was confirmed; "+
			"first run `rootfence service observe %s off` until it succeeds", service, service)
	}
	return nil
}

// confirmUnfenced takes a word only for the periods that it names, so a late retry covers no later one.
func (d *draft) confirmUnfenced(word *pb.ConfirmUnfenced) *apiv1.AuditEvent {
	var confirmed []string
	for _, ended := range word.Periods {
		o := FindObservation(d.ControlState, ended.Service)
		if period := min(ended.Period, o.GetPeriod()); period > o.GetEndedPeriod() {
			o.EndedPeriod, confirmed = period, append(confirmed, o.Service)
		}
	}
	if len(confirmed) == 0 {
		return nil
	}
	target := "requests without a token at " + strings.Join(confirmed, ", ")
	return &apiv1.AuditEvent{Action: "confirm-ended", Target: target, Detail: word.Note}
}

// Observes reports whether the service's requests without a token may pass now.
func (c *Cache) Observes(service string) (bool, error) {
	_, current := c.Leased()
	on := FindObservation(c.State(), service).GetPhase() == ObserveOn
	if on && !current {
		return false, reason.StaleView.Errorf("this node has not heard from the control group lately, " +
			"so it cannot tell whether requests without a token still pass; try again, or try another node")
	}
	if on && topology.Covers(c.State().Map.Suspended, service) {
		return false, reason.Suspended.Errorf("this service is suspended, and nothing was sent; try again later")
	}
	return on, nil
}

func (d *draft) observe(request *apiv1.ObserveRequest) (*apiv1.AuditEvent, error) {
	name, on := request.GetService(), request.GetOn()
	switch service := d.service(name); {
	case service == nil:
		return nil, reason.NotFound.Errorf("no service is named %.60q; `rootfence status` shows them", name)
	case !service.External:
		return nil, reason.Invalid.Errorf(
			"the service %q commits atomically, so it has no proxy or gateway to observe", name)
	}
	last := FindObservation(d.ControlState, name)
	switch phase := last.GetPhase(); {
	case on == (phase == ObserveStarting || phase == ObserveOn):
		return nil, nil
	case !on:
		last.Phase = ObserveEnding
		return &apiv1.AuditEvent{Action: "observe", Target: name, Detail: "off"}, nil
	case last == nil:
		last = &pb.Observation{Service: name}
		d.Observations = append(d.Observations, last)
	}
	last.Period, last.Phase = last.Period+1, ObserveStarting
	return &apiv1.AuditEvent{Action: "observe", Target: name, Detail: "on"}, nil
}

// advanceObservation ends a phase that waits, unless an operator has changed it since.
// It needs no key: it comes from the authority node that has done what the phase waits for.
func (r *role) advanceObservation(done *pb.Observation, reply replica.Answer[*pb.Empty]) {
	entry := &pb.ControlEntry{}
	after, waits := phaseAfter[done.Phase]
	if waits && proto.Equal(FindObservation(r.proposed, done.Service), done) {
		next := proto.CloneOf(r.proposed)
		next.Version++
		FindObservation(next, done.Service).Phase = after
		entry.State, r.proposed = next, next
	}
	r.propose(entry, func() { reply(&pb.Empty{}, nil) })
}
