package authorityapi

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/audit"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/reason"
)

const (
	defaultIncidents = 50
	// In an incident of more epochs than this, the archived ones stay brief.
	maxArchivedReads = 500
	// recountTimeout is how long the archive may hold up a list of incidents.
	recountTimeout = 3 * time.Second
	// An incident's id is the time of a cut in it, a dash, and its audit.Tag.
	incidentTime = "20060102T150405Z"
)

// ListIncidents implements apiv1.AuthorityServer.
func (a *Server) ListIncidents(
	ctx context.Context, r *apiv1.ListIncidentsRequest,
) (*apiv1.ListIncidentsResponse, error) {
	err := cmp.Or(a.authorizeRead(ctx), limits.OptionalText("contains", r.Contains, limits.Reason))
	if err != nil {
		return nil, err
	}
	after, err := parseIncidentCursor(r.PageToken)
	if err != nil {
		return nil, err
	}
	r = proto.CloneOf(r)
	r.SinceMs = max(r.SinceMs, 0) // No cut is older, and readCuts gives 0 for a list that is complete.
	limit := int(min(cmp.Or(r.Limit, defaultIncidents), relay.FullPage))
	// A shard may have cuts of incidents that earlier pages had, so reading enough of each may give an empty page.
	for wanted := limit; ; wanted *= 2 {
		out, err := a.pageOfIncidents(ctx, r, after, limit, wanted)
		if err != nil {
			return nil, err
		}
		if len(out.Incidents) == 0 && out.More {
			continue
		}
		if r.PageToken == "" && r.Contains != "" {
			var ofRoot []*apiv1.Incident
			ofRoot, err = a.incidentsOfRoot(ctx, r)
			out.Incidents = append(ofRoot, out.Incidents...)
		}
		return out, err
	}
}

// parseIncidentCursor returns the last incident of the page before, as far as its order goes, or nil.
func parseIncidentCursor(token string) (*apiv1.Incident, error) {
	if token == "" {
		return nil, nil
	}
	lastAt, id, _ := strings.Cut(token, "_")
	if _, err := time.Parse(time.RFC3339, lastAt); err != nil || id == "" {
		return nil, reason.Invalid.Errorf("pageToken is not one that this call returned; start again without it")
	}
	return &apiv1.Incident{Id: id, LastAt: lastAt}, nil
}

func newestFirst(a, b *apiv1.Incident) int {
	return cmp.Or(cmp.Compare(b.LastAt, a.LastAt), cmp.Compare(a.Id, b.Id))
}

// pageOfIncidents always reads from the newest cut. An incident is then whole, and on the page of its last cut alone.
func (a *Server) pageOfIncidents(
	ctx context.Context, r *apiv1.ListIncidentsRequest, after *apiv1.Incident, limit, wanted int,
) (*apiv1.ListIncidentsResponse, error) {
	runOf := map[string]*pb.CutRun{}
	following := func(runs []*pb.CutRun) (incidents []*apiv1.Incident) {
		for _, run := range joinRuns(runs) {
			if incident := describeIncident(run); after == nil || newestFirst(after, incident) < 0 {
				incidents, runOf[incident.Id] = append(incidents, incident), run
			}
		}
		return incidents
	}
	// Looking one pause further back shows which incidents began before sinceMs.
	request := &pb.ListCuts{
		SinceMs: max(r.SinceMs, audit.PauseMs) - audit.PauseMs, UntilMs: r.UntilMs, Contains: r.Contains,
	}
	read, err := a.readCuts(ctx, request, func(runs []*pb.CutRun) bool {
		return len(runs) > wanted && len(following(runs)) > wanted
	})
	if err != nil {
		return nil, err
	}
	runs, completeAfter, wholeFrom := read.runs, read.completeAfter, r.SinceMs
	if completeAfter > 0 {
		wholeFrom = max(wholeFrom, completeAfter+audit.PauseMs)
	}
	out, until := &apiv1.ListIncidentsResponse{More: completeAfter > r.SinceMs}, time.Now().Add(recountTimeout)
	for _, incident := range slices.SortedFunc(slices.Values(following(runs)), newestFirst) {
		if incident.LastAt < revocation.Time(max(r.SinceMs, completeAfter)) {
			break
		}
		if len(out.Incidents) == limit {
			out.More = true
			break
		}
		incident.Roots = a.countRoots(ctx, runOf[incident.Id], until)
		incident.Partial = incident.BeganAt < revocation.Time(wholeFrom)
		out.Incidents, out.NextPageToken = append(out.Incidents, incident), incident.LastAt+"_"+incident.Id
	}
	if !out.More {
		out.NextPageToken = ""
	}
	return out, nil
}

// incidentsOfRoot returns those that cut the newest epochs of the root whose id is searched for, or that epoch,
// or that carrier's.
// It leaves out those that the search finds by their words.
func (a *Server) incidentsOfRoot(
	ctx context.Context, r *apiv1.ListIncidentsRequest,
) (found []*apiv1.Incident, _ error) {
	const newestEpochs = 10
	epochs := []*apiv1.RootEpoch{{Root: r.Contains}}
	if at := strings.LastIndexByte(r.Contains, '/'); at > 0 {
		if number, err := strconv.ParseUint(r.Contains[at+1:], 10, 32); err == nil && number > 0 {
			epochs = append(epochs, &apiv1.RootEpoch{Root: r.Contains[:at], Epoch: uint32(number)})
		}
	}
	if carrier, err := ident.ParseCarrier(r.Contains); err == nil {
		epochs = append(epochs, epochOf(carrier.Birth))
	}
	archiveAnswers := true
	for i := 0; i < len(epochs) && i < newestEpochs && checkRoot(epochs[i].Root) == nil; i++ {
		states, err := a.await(ctx, a.shardOf(epochs[i].Root), epochs[i:i+1], 0)
		if errors.Is(err, reason.NotFound) {
			continue
		} else if err != nil {
			return nil, err
		}
		archiveAnswers = archiveAnswers && a.completeStates(ctx, states) == nil
		state := states[0]
		if state.Root == r.Contains && state.Epoch > 1 {
			epochs = append(epochs, &apiv1.RootEpoch{Root: state.Root, Epoch: state.Epoch - 1})
		}
		if state, err = a.cutByKey(ctx, state, r.UntilMs); err != nil {
			return nil, err
		}
		id := incidentOf(state)
		if id == "" || audit.Mentions(state.RevokedBy, state.Reason, r.Contains) {
			continue
		}
		if r.UntilMs != 0 && state.RevokedAt >= revocation.Time(r.UntilMs) {
			continue
		}
		run, err := a.findIncident(ctx, id, r.UntilMs)
		if err != nil {
			return nil, err
		}
		if run.LastMs >= r.SinceMs {
			run.Cuts = a.countRoots(ctx, run, time.Now().Add(recountTimeout))
			found = append(found, describeIncident(run))
		}
	}
	slices.SortFunc(found, newestFirst)
	return slices.CompactFunc(found, func(a, b *apiv1.Incident) bool { return a.Id == b.Id }), nil
}

// cutByKey returns the state, unless that is brief, or the epoch had finished or expired when a key revoked it.
// Then it returns what the audit log says of that revoke: the key, its reason, and a time in its incident.
func (a *Server) cutByKey(ctx context.Context, state *apiv1.Revocation, untilMs int64) (*apiv1.Revocation, error) {
	if !state.Brief && !revocation.Unattended(state) {
		return state, nil
	}
	ended, _ := time.Parse(time.RFC3339, state.RevokedAt) // Without it, the whole log is read.
	isThis := func(e *apiv1.RootEpoch) bool { return e.Root == state.Root && e.Epoch == state.Epoch }
	for before, more := uint64(0), true; more; more = before != 0 {
		request := &pb.ListCuts{
			Before: before, SinceMs: ended.UnixMilli() - audit.PauseMs, UntilMs: untilMs, Epochs: true, ByKeys: true,
		}
		page, err := relay.Ask(ctx, a.config.Caller, request, inBackground(a.shardOf(state.Root)))
		if err != nil {
			return nil, err
		}
		for _, run := range page.Runs {
			if !revocation.IsUnattended(run.Actor) && slices.ContainsFunc(run.Epochs, isThis) {
				at := revocation.Time(run.FirstMs)
				return &apiv1.Revocation{RevokedBy: run.Actor, Reason: run.Reason, RevokedAt: at}, nil
			}
		}
		before = page.Next
	}
	return state, nil
}

// incidentOf returns an id of the incident that cut the epoch, or "" if none did.
func incidentOf(state *apiv1.Revocation) string {
	at, err := time.Parse(time.RFC3339, state.RevokedAt)
	if err != nil || revocation.Unattended(state) {
		return ""
	}
	return incidentID(at, state.RevokedBy, state.Reason)
}

func incidentID(cut time.Time, actor, why string) string {
	return cut.UTC().Format(incidentTime) + "-" + audit.Tag(actor, why)
}

// GetIncident implements apiv1.AuthorityServer.
func (a *Server) GetIncident(ctx context.Context, r *apiv1.GetIncidentRequest) (*apiv1.GetIncidentResponse, error) {
	if err := a.authorizeRead(ctx); err != nil {
		return nil, err
	}
	whole, err := a.findIncident(ctx, r.Id, 0)
	if err != nil {
		return nil, err
	}
	roots, members, runs, err := a.rootsOfIncident(ctx, whole)
	if err != nil {
		return nil, err
	}
	beside, err := a.besideLateStops(ctx, runs)
	if err != nil {
		return nil, err
	}
	roots, whole.Cuts = append(roots, beside...), whole.Cuts+uint32(len(beside))
	states, err := a.look(ctx, roots[:min(len(roots), limits.RootsPerRevoke)])
	if err == nil && len(states) <= maxArchivedReads {
		_ = a.completeStates(ctx, states) // The archive may have lost some. A state that stays brief says so.
	}
	if err != nil {
		return nil, err
	}
	states = a.judgeParts(ctx, states, time.Now())
	states, members = a.explainWaits(ctx, states...), min(members, len(states))
	return &apiv1.GetIncidentResponse{
		Incident: describeIncident(whole), Revocations: states[:members], EndedFirst: states[members:],
	}, nil
}

// rootsOfIncident returns the incident's members, after them the epochs of its late stops, and the runs that had them.
// An epoch has a late stop for each of its carriers that was named, so it also takes the repeats out of the count.
func (a *Server) rootsOfIncident(
	ctx context.Context, whole *pb.CutRun,
) (_ []ident.Root, members int, _ []*pb.CutRun, _ error) {
	request := &pb.ListCuts{
		SinceMs: whole.FirstMs, UntilMs: whole.LastMs + 1, Tag: audit.Tag(whole.Actor, whole.Reason), Epochs: true,
	}
	read, err := a.readCuts(ctx, request, func(runs []*pb.CutRun) bool {
		return countCuts(runs) >= limits.RootsPerRevoke
	})
	if err != nil {
		return nil, 0, nil, err
	}
	var epochs, endedFirst []*apiv1.RootEpoch
	for _, run := range read.runs {
		epochs, endedFirst = append(epochs, run.Epochs...), append(endedFirst, run.EndedFirst...)
	}
	slices.SortFunc(epochs, func(a, b *apiv1.RootEpoch) int {
		return cmp.Or(cmp.Compare(a.Root, b.Root), cmp.Compare(a.Epoch, b.Epoch))
	})
	roots := distinct(rootsOf(slices.Concat(epochs, endedFirst)))
	cuts := uint32(len(epochs) + len(endedFirst))
	whole.Cuts = max(whole.Cuts, cuts) - cuts + uint32(len(roots))
	return roots, len(epochs), read.runs, nil
}

// countRoots falls back on the number of cuts, since incidents must be listed while the archive is down.
func (a *Server) countRoots(ctx context.Context, whole *pb.CutRun, until time.Time) uint32 {
	if whole.HasLateStop && whole.Cuts > 1 {
		ctx, cancel := context.WithDeadline(ctx, until)
		defer cancel()
		_, _, _, _ = a.rootsOfIncident(ctx, whole)
	}
	return whole.Cuts
}

// findIncident returns the incident as one run, without its epochs.
func (a *Server) findIncident(ctx context.Context, id string, untilMs int64) (*pb.CutRun, error) {
	when, tag, _ := strings.Cut(id, "-")
	at, err := time.Parse(incidentTime, when)
	if err != nil || len(tag) != len(audit.Tag("", "")) || strings.Trim(tag, "0123456789abcdef") != "" {
		return nil, reason.Invalid.Errorf("%.60q is not an incident's id; `rootfence incident list` shows them", id)
	}
	from, to := at.UnixMilli(), at.Add(time.Second).UnixMilli()
	// An id from a partial list may have a time long after the incident began.
	for _, since := range []int64{from - audit.PauseMs, 0} {
		read, err := a.readCuts(ctx, &pb.ListCuts{SinceMs: since, UntilMs: untilMs, Tag: tag},
			func([]*pb.CutRun) bool { return false })
		if err != nil {
			return nil, err
		}
		joined := joinRuns(read.runs)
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

// cutsRead is what the shards' audit logs have given.
type cutsRead struct {
	runs []*pb.CutRun
	// completeAfter is the time from which no cut is missing, if a shard has more. Otherwise it is 0.
	completeAfter int64
	positions     []certificate.ShardPosition
}

// readCuts reads each shard's cuts, newest first, until it has enough of that shard's.
func (a *Server) readCuts(ctx context.Context, query *pb.ListCuts, enough func([]*pb.CutRun) bool) (cutsRead, error) {
	shards := a.config.Caller.Map().Shards
	found, reached := make([][]*pb.CutRun, len(shards)), make([]int64, len(shards))
	positions := make([]certificate.ShardPosition, len(shards))
	err := relay.LeastSettled(relay.Concurrently(len(shards), func(i int) error {
		for before := uint64(0); ; {
			request := proto.CloneOf(query)
			request.Before = before
			page, err := relay.Ask(ctx, a.config.Caller, request, inBackground(shards[i]))
			if err != nil {
				return err
			}
			if before == 0 { // Later pages go back from here, and see no newer cut.
				positions[i] = certificate.ShardPosition{Shard: shards[i].Name, Events: page.Events}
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
	return cutsRead{slices.Concat(found...), slices.Max(reached), positions}, err
}

func countCuts(runs []*pb.CutRun) (cuts int) {
	for _, run := range runs {
		cuts += int(run.Cuts)
	}
	return cuts
}

func byFirstCut(a, b *pb.CutRun) int { return cmp.Compare(a.FirstMs, b.FirstMs) }

// joinRuns returns one run for each incident.
func joinRuns(runs []*pb.CutRun) (joined []*pb.CutRun) {
	last := map[[2]string]*pb.CutRun{}
	for _, run := range slices.SortedFunc(slices.Values(runs), byFirstCut) {
		key := [2]string{run.Actor, run.Reason}
		if last[key] == nil || run.FirstMs > last[key].LastMs+audit.PauseMs {
			last[key] = &pb.CutRun{Actor: run.Actor, Reason: run.Reason, FirstMs: run.FirstMs}
			joined = append(joined, last[key])
		}
		last[key].LastMs, last[key].Cuts = max(last[key].LastMs, run.LastMs), last[key].Cuts+run.Cuts
		last[key].HasLateStop = last[key].HasLateStop || run.HasLateStop
	}
	return joined
}

func describeIncident(run *pb.CutRun) *apiv1.Incident {
	return &apiv1.Incident{
		Id:        incidentID(time.UnixMilli(run.FirstMs), run.Actor, run.Reason),
		RevokedBy: run.Actor, Reason: run.Reason, Roots: run.Cuts,
		BeganAt: revocation.Time(run.FirstMs), LastAt: revocation.Time(run.LastMs),
	}
}
