package authorityapi

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/phrase"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// SuspendServices implements apiv1.AuthorityServer.
func (a *Server) SuspendServices(
	ctx context.Context, r *apiv1.SuspendServicesRequest,
) (*apiv1.ServiceSuspensions, error) {
	ctx = a.withStanding(ctx)
	actor, err := a.authorizeForServices(ctx, r, r.RequestId)
	if err := cmp.Or(err, limits.OptionalText("reason", r.Reason, limits.Reason)); err != nil {
		return nil, err
	}
	until := time.Now().Add(waitOf(ctx, r.WaitMs))
	change := &pb.ChangeServiceSuspensions_Suspend{Suspend: &apiv1.SuspendServicesRequest{
		Services: servicesOf(r), All: r.All, RequestId: r.RequestId, Reason: revocation.Reason(r.Reason),
	}}
	// Like a cut, it goes on if the caller hangs up.
	state, err := relay.Ask(context.WithoutCancel(ctx), a.config.Caller,
		&pb.ChangeServiceSuspensions{Actor: actor, Change: change},
		&relay.Call{To: a.controlGroup(), Writes: true, Urgent: true})
	if err != nil {
		return nil, err
	}
	own := standingWhere(state, func(s *apiv1.ServiceSuspension) bool {
		return s.SuspendedBy == actor && topology.Names(r, s)
	})
	if len(own) < max(len(change.Suspend.Services), 1) {
		return nil, errResumedSince
	}
	answers := a.followServiceStep(ctx, state, r, until)
	if err := cmp.Or(a.checkKeyAfter(ctx), concludeSuspendServices(answers)); err != nil {
		return nil, err
	}
	return answers.describeEach(own), nil
}

var errResumedSince = reason.Overruled.Errorf("a service has been resumed since this request suspended it; " +
	"to suspend it again, send a new requestId")

func concludeSuspendServices(answers serviceAnswers) error {
	whole := answers.describe(&apiv1.ServiceSuspension{All: true})
	switch waits := phrase.SomeOf(whole.WaitingOn, spellWait); {
	case slices.ContainsFunc(answers.partitions, partitionAnswer.isOverruled):
		return errResumedSince
	case whole.State == revocation.HoldPending:
		return reason.Pending.Errorf("new effects may still be admitted (waiting for %s); "+
			"the suspension goes on, so repeat this call", waits)
	case whole.State == revocation.HoldDraining:
		return reason.Pending.Errorf("nothing new is admitted, but effects may still land (open permits: %d; "+
			"waiting for %s); the suspension goes on, so repeat this call", whole.OpenPermits, waits)
	case whole.State == revocation.HoldForced:
		return reason.Forced.Errorf("nothing new is admitted and no permit is open, but %s", spellStrays(whole))
	}
	return nil
}

// spellStrays says why a suspension is forced, and what ends that.
func spellStrays(s *apiv1.ServiceSuspension) string {
	var causes []string
	if s.WaitingOn[0].Step != stepUnfenced {
		causes = append(causes, spellStrayPermits(s))
	}
	if len(s.Observed) > 0 {
		causes = append(causes, fmt.Sprintf("requests without a token, which observe mode has let through, may still "+
			"land at %s; once that mode is off and you know that they have ended, run "+
			"`rootfence permit confirm-ended --unfenced-at SERVICE`",
			phrase.SomeOf(s.Observed, func(service string) string { return service })))
	}
	return strings.Join(causes, "; also, ")
}

func spellStrayPermits(s *apiv1.ServiceSuspension) string {
	first := s.WaitingOn[0]
	if first.AttemptId == "" {
		return fmt.Sprintf("this cluster was restored, and calls that the lost one had under way may still land, "+
			"as at %s; once you know that they have ended, run `rootfence permit confirm-ended` with "+
			"--lost-at SERVICE or --all-lost", first.Service)
	}
	return fmt.Sprintf("the effect of a permit that an operator abandoned may still land (abandoned permits: %d, such "+
		"as %s; `rootfence audit --action abandon` lists them); once you know that a call has ended, "+
		"run `rootfence permit confirm-ended ATTEMPT`", s.AbandonedPermits, first.AttemptId)
}

// ResumeServices implements apiv1.AuthorityServer.
func (a *Server) ResumeServices(
	ctx context.Context, r *apiv1.ResumeServicesRequest,
) (*apiv1.ServiceSuspensions, error) {
	ctx = a.withStanding(ctx)
	actor, err := a.authorizeForServices(ctx, r, r.RequestId)
	if err := cmp.Or(err, limits.OptionalText("suspendedBy", r.SuspendedBy, 4*limits.Reason)); err != nil {
		return nil, err
	}
	until := time.Now().Add(waitOf(ctx, r.WaitMs))
	change := &pb.ChangeServiceSuspensions_Resume{Resume: &apiv1.ResumeServicesRequest{
		Services: servicesOf(r), All: r.All, RequestId: r.RequestId, SuspendedBy: r.SuspendedBy,
		Suspension: r.Suspension,
	}}
	state, err := relay.Ask(ctx, a.config.Caller, &pb.ChangeServiceSuspensions{Actor: actor, Change: change},
		&relay.Call{To: a.controlGroup(), Writes: true, Urgent: true, Allowed: a.stillHas(ctx, access.Revoker)})
	if err != nil {
		return nil, err
	}
	inTheWay := standingWhere(state, func(s *apiv1.ServiceSuspension) bool { return s.All || topology.Names(r, s) })
	if len(inTheWay) > 0 {
		return nil, reason.Overruled.Errorf("other suspensions still stand (%s); to end one, name what it "+
			"suspends and its key (--service or --all, and --suspended-by)",
			phrase.SomeOf(inTheWay, topology.SpellSuspension))
	}
	resumed := &apiv1.SuspendedServices{}
	for _, s := range state.Map.Services {
		if topology.Covers(r, s.Name) && !topology.Covers(state.Map.Suspended, s.Name) {
			resumed.Services = append(resumed.Services, s.Name)
		}
	}
	answers := a.followServiceStep(ctx, state, resumed, until)
	if err := cmp.Or(a.checkKeyAfter(ctx), concludeResumeServices(answers.partitions)); err != nil {
		return nil, err
	}
	return &apiv1.ServiceSuspensions{Suspensions: state.Suspensions.GetStanding()}, nil
}

func concludeResumeServices(answers []partitionAnswer) error {
	if slices.ContainsFunc(answers, partitionAnswer.isOverruled) {
		return reason.Overruled.Errorf("a service has been suspended again since this request resumed it; " +
			"`rootfence status` shows by whom")
	}
	if late := slices.DeleteFunc(answers, partitionAnswer.isApplied); len(late) > 0 {
		return reason.Pending.Errorf("the suspension has ended, and %s may still refuse effects; "+
			"they will hear of it without another call",
			phrase.SomeOf(late, func(p partitionAnswer) string { return p.group.Name }))
	}
	return nil
}

// ListServiceSuspensions implements apiv1.AuthorityServer.
func (a *Server) ListServiceSuspensions(
	ctx context.Context, _ *apiv1.ListServiceSuspensionsRequest,
) (*apiv1.ServiceSuspensions, error) {
	if err := a.checkKey(ctx); err != nil {
		return nil, err
	}
	state, err := relay.Ask(ctx, a.config.Caller, &pb.WatchControl{}, &relay.Call{To: a.controlGroup()})
	if err != nil {
		return nil, err
	}
	answers := a.followServiceStep(ctx, state, state.Map.Suspended, time.Now())
	list := answers.describeEach(state.Suspensions.GetStanding())
	for _, s := range list.Suspensions {
		s.Number = max(s.Number, 1) // A resume can then name one from before version 7.
	}
	if a.authorizeRead(ctx) != nil {
		for _, s := range list.Suspensions {
			s.WaitingOn = nil // They name carriers, and this key may read only some roots.
		}
	}
	return list, nil
}

func (a *Server) authorizeForServices(ctx context.Context, scope topology.Scope, requestID string) (string, error) {
	actor, err := a.authorize(ctx, access.Revoker)
	switch {
	case err != nil:
		return "", err
	case scope.GetAll() == (len(scope.GetServices()) > 0):
		return "", reason.Invalid.Errorf("nothing was changed; send either services or all")
	}
	return actor, cmp.Or(limits.Text("requestId", requestID, limits.RequestID),
		limits.Count("services", len(scope.GetServices()), limits.Groups))
}

func (a *Server) controlGroup() *topology.Group { return a.config.Caller.Map().Group(topology.Control) }

func servicesOf(scope topology.Scope) []string {
	return slices.Compact(slices.Sorted(slices.Values(scope.GetServices())))
}

func standingWhere(state *pb.ControlState, wanted func(*apiv1.ServiceSuspension) bool) []*apiv1.ServiceSuspension {
	unwanted := func(s *apiv1.ServiceSuspension) bool { return !wanted(s) }
	return slices.DeleteFunc(slices.Clone(state.Suspensions.GetStanding()), unwanted)
}
