package authorityapi

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/core/control"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// ConfirmEnded implements apiv1.AuthorityServer.
func (a *Server) ConfirmEnded(ctx context.Context, r *apiv1.ConfirmEndedRequest) (*apiv1.ConfirmEndedResponse, error) {
	actor, err := a.authorize(ctx, access.Revoker)
	if err != nil {
		return nil, err
	}
	if err := checkConfirmEnded(r); err != nil {
		return nil, err
	}
	m, calls := a.config.Caller.Map(), endedCalls{}
	if err := cmp.Or(calls.addAttempts(m, r.AttemptIds), calls.addLost(m, r)); err != nil {
		return nil, err
	}
	partitions, note := slices.Collect(maps.Keys(calls)), revocation.Reason(r.Note)
	unfenced, err := a.endedPeriods(ctx, r.UnfencedAt)
	if err != nil {
		return nil, err
	}
	record := func(change *pb.ChangeServiceSuspensions) error {
		change.Actor = actor
		_, err := relay.Ask(ctx, a.config.Caller, change,
			&relay.Call{To: a.controlGroup(), Writes: true, Allowed: a.stillHas(ctx, access.Revoker)})
		return err
	}
	send := func(dryRun bool) error {
		return relay.LeastSettled(relay.Concurrently(len(partitions), func(i int) error {
			own := calls[partitions[i]]
			word := &pb.ConfirmEnded{
				AttemptIds: own.attemptIDs, LostCalls: own.lost, Actor: actor, DryRun: dryRun,
				Note: note,
			}
			call := &relay.Call{To: partitions[i], Writes: !dryRun, Allowed: a.stillHas(ctx, access.Revoker)}
			_, err := relay.Ask(ctx, a.config.Caller, word, call)
			return err
		}))
	}
	// A person's word cannot be taken back, so a wrong id must stop the whole list.
	if err := send(true); err != nil {
		return nil, err
	}
	if err = send(false); err == nil && r.AllLost {
		word := &pb.ChangeServiceSuspensions_ConfirmAllLost{ConfirmAllLost: note}
		err = record(&pb.ChangeServiceSuspensions{Change: word})
	}
	if err == nil && len(unfenced) > 0 {
		word := &pb.ConfirmUnfenced{Periods: unfenced, Note: note}
		err = record(&pb.ChangeServiceSuspensions{
			Change: &pb.ChangeServiceSuspensions_ConfirmUnfenced{ConfirmUnfenced: word},
		})
	}
	if err != nil {
		return nil, reason.OutcomeUnknown.Errorf("not every end is known to be recorded (%v); "+
			"send the same request again", err)
	}
	return &apiv1.ConfirmEndedResponse{}, nil
}

// endedPeriods returns each service's last period of observe mode. It asks the control group, since this node's
// state may lack a period that has ended since.
func (a *Server) endedPeriods(ctx context.Context, services []string) (periods []*pb.Observation, _ error) {
	if len(services) == 0 {
		return nil, nil
	}
	if a.config.Caller.Map().ClusterVersion() < topology.EighthVersion {
		return nil, reason.Unavailable.Errorf("unfencedAt needs cluster version %d, which this node has not seen yet; "+
			"upgrade every node first", topology.EighthVersion)
	}
	state, err := relay.Ask(ctx, a.config.Caller, &pb.WatchControl{}, &relay.Call{To: a.controlGroup()})
	if err != nil {
		return nil, err
	}
	for _, service := range services {
		if err := control.CheckUnfencedEnded(state, service); err != nil {
			return nil, err
		}
		periods = append(periods, control.FindObservation(state, service))
	}
	return periods, nil
}

func checkConfirmEnded(r *apiv1.ConfirmEndedRequest) error {
	switch {
	case len(r.AttemptIds)+len(r.LostAt)+len(r.UnfencedAt) == 0 && !r.AllLost:
		return reason.Invalid.Errorf("no call is named; give attempts' ids, " +
			"or the services of a lost cluster's calls or of requests without a token")
	case len(r.LostAt) > 0 && r.AllLost:
		return reason.Invalid.Errorf("nothing was confirmed; name the lost calls of some services or of all, not both")
	}
	return cmp.Or(limits.Count("attemptIds", len(r.AttemptIds), limits.CallsPerBatch),
		limits.Count("services", len(r.LostAt)+len(r.UnfencedAt), limits.Groups), checkNote(r.Note))
}

// endedCalls has each partition's part of a request.
type endedCalls map[*topology.Group]struct {
	attemptIDs []string
	lost       bool
}

// addAttempts passes over the cluster's part of an id, since the permit may be from before a restore.
func (calls endedCalls) addAttempts(m *topology.Map, ids []string) error {
	for _, id := range ids {
		origin, _, err := ident.ParseAcceptanceID(id)
		_, name, _ := strings.Cut(origin, "-")
		at := slices.IndexFunc(m.Groups, func(g *topology.Group) bool { return g.External && g.Name == name })
		if err != nil || at < 0 {
			return sink.ErrNotAbandoned(id)
		}
		own := calls[m.Groups[at]]
		own.attemptIDs = append(own.attemptIDs, id)
		calls[m.Groups[at]] = own
	}
	return nil
}

func (calls endedCalls) addLost(m *topology.Map, r *apiv1.ConfirmEndedRequest) error {
	found := map[string]bool{}
	for _, g := range m.Proto.Groups {
		if mayHaveLostCalls(m.Proto, g) && (r.AllLost || slices.Contains(r.LostAt, g.Service)) {
			partition := m.Group(topology.GroupID(g.Id))
			own := calls[partition]
			own.lost, found[g.Service] = true, true
			calls[partition] = own
		}
	}
	for _, service := range r.LostAt {
		if !found[service] {
			return reason.NotFound.Errorf("this cluster was not restored, or has no external service named %.60q, so "+
				"nothing was confirmed", service)
		}
	}
	if r.AllLost && m.Proto.Generation <= 1 {
		return reason.NotFound.Errorf("this cluster was not restored, so nothing was confirmed")
	}
	return nil
}

// awaitsWordOnLostCalls reports that the partition must itself have been told that the lost cluster's calls have ended.
func awaitsWordOnLostCalls(state *pb.ControlState, g *apiv1.Group) bool {
	return mayHaveLostCalls(state.Map, g) && !state.Suspensions.GetAllLostEnded()
}

// mayHaveLostCalls reports a partition that answers for a lost cluster's calls at an external service. The archive
// lacks that cluster's last moments, so this holds even if the restore found no open permit, or no such service.
func mayHaveLostCalls(m *apiv1.ClusterMap, g *apiv1.Group) bool {
	isExternal := func(s *apiv1.Service) bool { return s.Name == g.Service && s.External }
	if m.Generation <= 1 || !slices.ContainsFunc(m.Services, isExternal) {
		return false
	}
	var lastGroup uint32 // It stays 0 if the restore has not recorded it.
	for _, restored := range m.Restored {
		lastGroup = restored.GetLastGroup()
	}
	return lastGroup == 0 || g.Id <= lastGroup || !g.Added
}
