package authorityapi

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/core/audit"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

const (
	defaultIncidents = 50
	// In an incident of more epochs than this, the archived ones stay brief.
	maxArchivedReads = 500
	// An incident's id is the time of a cut in it, a dash, and its audit.Tag.
	incidentTime = "20060102T150405Z"
)

// checkVersion keeps a request from a leader that would not know it.
func (a *Server) checkVersion(needed topology.Version) error {
	if a.config.Caller.Map().ClusterVersion() < needed {
		return reason.Invalid.Errorf("this call needs cluster version %d; upgrade every node", needed)
	}
	return nil
}

// ListIncidents implements apiv1.AuthorityServer.
func (a *Server) ListIncidents(
	ctx context.Context, r *apiv1.ListIncidentsRequest,
) (*apiv1.ListIncidentsResponse, error) {
	err := cmp.Or(a.authorizeRead(ctx), limits.OptionalText("contains", r.Contains, limits.Reason))
	if err != nil {
		return nil, err
	}
	limit := int(min(cmp.Or(r.Limit, defaultIncidents), relay.FullPage))
	// Looking one pause further back shows which incidents began before sinceMs.
	request := &pb.ListCuts{
		SinceMs: max(r.SinceMs, audit.PauseMs) - audit.PauseMs, UntilMs: r.UntilMs, Contains: r.Contains,
	}
	runs, completeAfter, err := a.readCuts(ctx, request, func(runs []*pb.CutRun) bool {
		return len(runs) > limit && len(joinRuns(runs)) > limit
	})
	if err != nil {
		return nil, err
	}
	out := &apiv1.ListIncidentsResponse{More: completeAfter > 0}
	for _, run := range joinRuns(runs) {
		if run.LastMs < max(r.SinceMs, completeAfter) {
			break
		}
		if len(out.Incidents) == limit {
			out.More = true
			break
		}
		incident := describeIncident(run)
		incident.Partial = run.FirstMs < r.SinceMs || completeAfter > 0 && run.FirstMs < completeAfter+audit.PauseMs
		out.Incidents = append(out.Incidents, incident)
	}
	return out, nil
}

// GetIncident implements apiv1.AuthorityServer.
func (a *Server) GetIncident(ctx context.Context, r *apiv1.GetIncidentRequest) (*apiv1.GetIncidentResponse, error) {
	if err := a.authorizeRead(ctx); err != nil {
		return nil, err
	}
	whole, err := a.findIncident(ctx, r.Id)
	if err != nil {
		return nil, err
	}
	request := &pb.ListCuts{
		SinceMs: whole.FirstMs, UntilMs: whole.LastMs + 1, Tag: audit.Tag(whole.Actor, whole.Reason), Epochs: true,
	}
	runs, _, err := a.readCuts(ctx, request, func(runs []*pb.CutRun) bool {
		cuts := 0
		for _, run := range runs {
			cuts += int(run.Cuts)
		}
		return cuts >= limits.RootsPerRevoke
	})
	if err != nil {
		return nil, err
	}
	var epochs []*apiv1.RootEpoch
	for _, run := range runs {
		epochs = append(epochs, run.Epochs...)
	}
	slices.SortFunc(epochs, func(a, b *apiv1.RootEpoch) int {
		return cmp.Or(cmp.Compare(a.Root, b.Root), cmp.Compare(a.Epoch, b.Epoch))
	})
	states, err := a.look(ctx, rootsOf(epochs[:min(len(epochs), limits.RootsPerRevoke)]))
	if err == nil && len(states) <= maxArchivedReads {
		err = a.completeStates(ctx, states)
	}
	if err != nil {
		return nil, err
	}
	incident := describeIncident(whole)
	incident.Roots = max(incident.Roots, uint32(len(epochs)))
	return &apiv1.GetIncidentResponse{Incident: incident, Revocations: a.explainWaits(ctx, states...)}, nil
}

// findIncident returns the incident as one run, without its epochs.
func (a *Server) findIncident(ctx context.Context, id string) (*pb.CutRun, error) {
	when, tag, _ := strings.Cut(id, "-")
	at, err := time.Parse(incidentTime, when)
	if err != nil || len(tag) != len(audit.Tag("", "")) || strings.Trim(tag, "0123456789abcdef") != "" {
		return nil, reason.Invalid.Errorf("%.60q is not an incident's id; `rootfence incident list` shows them", id)
	}
	from, to := at.UnixMilli(), at.Add(time.Second).UnixMilli()
	// An id from a partial list may have a time long after the incident began.
	for _, since := range []int64{from - audit.PauseMs, 0} {
		runs, _, err := a.readCuts(ctx, &pb.ListCuts{SinceMs: since, Tag: tag},
			func([]*pb.CutRun) bool { return false })
		if err != nil {
			return nil, err
		}
		joined := joinRuns(runs)
		place := slices.IndexFunc(joined, func(run *pb.CutRun) bool { return run.FirstMs < to && from <= run.LastMs })
		if place < 0 {
			break
		}
		if since == 0 || joined[place].FirstMs >= from {
			return joined[place], nil
		}
	}
	return nil, reason.NotFound.Errorf("there is no incident %s; `rootfence incident list` shows them", id)
}

// readCuts reads each shard's cuts, newest first, until it has enough of that shard's.
// If any has more, completeAfter is the time from which none is missing. Otherwise it is 0.
func (a *Server) readCuts(
	ctx context.Context, query *pb.ListCuts, enough func([]*pb.CutRun) bool,
) (runs []*pb.CutRun, completeAfter int64, err error) {
	shards := a.config.Caller.Map().Shards
	found, reached := make([][]*pb.CutRun, len(shards)), make([]int64, len(shards))
	err = relay.LeastSettled(relay.Concurrently(len(shards), func(i int) error {
		for before := uint64(0); ; {
			request := proto.CloneOf(query)
			request.Before = before
			page, err := relay.Ask(ctx, a.config.Caller, request, inBackground(shards[i]))
			if err != nil {
				return err
			}
			found[i], before = append(found[i], page.Runs...), page.Next
			if before == 0 {
				return nil
			}
			if len(page.Runs) > 0 && enough(found[i]) {
				reached[i] = slices.MinFunc(page.Runs, byFirstCut).FirstMs
				return nil
			}
		}
	}))
	return slices.Concat(found...), slices.Max(reached), err
}

func byFirstCut(a, b *pb.CutRun) int { return cmp.Compare(a.FirstMs, b.FirstMs) }

// joinRuns returns one run for each incident, the one with the latest cut first.
func joinRuns(runs []*pb.CutRun) (joined []*pb.CutRun) {
	last := map[[2]string]*pb.CutRun{}
	for _, run := range slices.SortedFunc(slices.Values(runs), byFirstCut) {
		key := [2]string{run.Actor, run.Reason}
		if last[key] == nil || run.FirstMs > last[key].LastMs+audit.PauseMs {
			last[key] = &pb.CutRun{Actor: run.Actor, Reason: run.Reason, FirstMs: run.FirstMs}
			joined = append(joined, last[key])
		}
		last[key].LastMs, last[key].Cuts = max(last[key].LastMs, run.LastMs), last[key].Cuts+run.Cuts
	}
	slices.SortStableFunc(joined, func(a, b *pb.CutRun) int { return cmp.Compare(b.LastMs, a.LastMs) })
	return joined
}

func describeIncident(run *pb.CutRun) *apiv1.Incident {
	return &apiv1.Incident{
		Id:        time.UnixMilli(run.FirstMs).UTC().Format(incidentTime) + "-" + audit.Tag(run.Actor, run.Reason),
		RevokedBy: run.Actor, Reason: run.Reason, Roots: run.Cuts,
		BeganAt: revocation.Time(run.FirstMs), LastAt: revocation.Time(run.LastMs),
	}
}
