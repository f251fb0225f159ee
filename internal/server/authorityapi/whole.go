package authorityapi

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/access"
	"github.com/rootfence/rootfence/internal/core/audit"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// The lists of epochs that an index may call whole. Each is read from every shard's audit log, and there is no list
// if a shard is silent, may be on old disks, or has lost a cut that the list needs.

// recognitionTimeout is how long a silent shard may hold up the index of a list that does not need it.
const recognitionTimeout = 5 * time.Second

var errTooManyCuts = reason.TooLarge.Errorf("an index lists at most %d epochs; ask for several shorter periods",
	limits.RootsPerRevoke)

// wholeList is every epoch of a selection, ascending.
type wholeList struct {
	selection *certificate.Selection
	roots     []ident.Root
}

func (a *Server) listIncident(ctx context.Context, id string) (wholeList, error) {
	found, err := a.findIncident(ctx, id, 0)
	if err != nil {
		return wholeList{}, err
	}
	if found.Cuts > limits.RootsPerRevoke {
		return wholeList{}, errTooManyCuts
	}
	// The incident may have grown since it was found, though not by a whole pause past its next possible cut.
	runs, shards, err := a.readEveryCut(ctx, &pb.ListCuts{
		SinceMs: found.FirstMs, UntilMs: found.LastMs + 2*audit.PauseMs, Tag: audit.Tag(found.Actor, found.Reason),
	})
	if err != nil {
		return wholeList{}, err
	}
	if len(runs) == 0 {
		return wholeList{}, reason.Unavailable.Errorf("the incident %s was found, but its cuts were not; try again", id)
	}
	incident := joinRuns(runs)[0]
	runs = slices.DeleteFunc(runs, func(run *pb.CutRun) bool { return run.FirstMs > incident.LastMs })
	roots, err := a.epochsToCertify(ctx, runs)
	if err != nil {
		return wholeList{}, err
	}
	gaps, err := a.findGaps(ctx, incident.FirstMs-audit.PauseMs, incident.LastMs+audit.PauseMs)
	return wholeList{roots: roots, selection: &certificate.Selection{
		Kind: certificate.SelectionIncident, IncidentID: describeIncident(incident).Id,
		RevokedBy: incident.Actor, Reason: incident.Reason, Shards: shards, Gaps: gaps,
	}}, err
}

func (a *Server) listPeriod(ctx context.Context, sinceMs, untilMs int64) (wholeList, error) {
	now := time.Now().UnixMilli()
	sinceMs, untilMs = max(sinceMs, 0), min(cmp.Or(untilMs, now), now)
	if sinceMs >= untilMs {
		return wholeList{}, reason.Invalid.Errorf("the period must begin before it ends, and before now")
	}
	runs, shards, err := a.readEveryCut(ctx, &pb.ListCuts{SinceMs: sinceMs, UntilMs: untilMs, ByKeys: true})
	if err != nil {
		return wholeList{}, err
	}
	roots, err := a.epochsToCertify(ctx, runs)
	if err != nil {
		return wholeList{}, err
	}
	gaps, err := a.findGaps(ctx, sinceMs, untilMs)
	period := periodOf(sinceMs, untilMs)
	return wholeList{roots: roots, selection: &certificate.Selection{
		Kind: certificate.SelectionPeriod, Period: &period, Shards: shards, Gaps: gaps,
	}}, err
}

// recognize returns the selection of a caller's list. If the list is exactly one incident, the index says so.
// Where that cannot be shown, the list is a chosen one, which claims nothing.
func (a *Server) recognize(
	ctx context.Context, actor string, roots []ident.Root, first *apiv1.Revocation,
) *certificate.Selection {
	chosen := &certificate.Selection{Kind: certificate.SelectionChosen}
	ctx, cancel := context.WithTimeout(ctx, recognitionTimeout+time.Duration(len(roots))*time.Millisecond)
	defer cancel()
	states := []*apiv1.Revocation{first}
	_ = a.completeStates(ctx, states) // Without the cut's time, cutByKey reads the whole audit log.
	cut, err := a.cutByKey(ctx, states[0], 0)
	// A limited revoker may learn nothing of other keys' incidents.
	if err != nil || incidentOf(cut) == "" || cut.RevokedBy != actor && a.reachOf(ctx, access.Auditor) != nil {
		return chosen
	}
	whole, err := a.listIncident(ctx, incidentOf(cut))
	if err != nil || len(whole.selection.Gaps) > 0 ||
		!slices.Equal(whole.roots, slices.Sorted(slices.Values(roots))) {
		return chosen
	}
	return whole.selection
}

// readEveryCut returns the matching runs with their epochs, and how far each shard's log reached.
func (a *Server) readEveryCut(
	ctx context.Context, query *pb.ListCuts,
) ([]*pb.CutRun, []certificate.ShardPosition, error) {
	query.Epochs, query.Exact = true, true
	tooMany := func(runs []*pb.CutRun) bool { return countCuts(runs) > limits.RootsPerRevoke }
	read, err := a.readCuts(ctx, query, tooMany)
	if err != nil {
		return nil, nil, err
	}
	if tooMany(read.runs) {
		return nil, nil, errTooManyCuts
	}
	return read.runs, read.positions, nil
}

// epochsToCertify returns, ascending, the epochs that a whole index of the runs lists.
func (a *Server) epochsToCertify(ctx context.Context, runs []*pb.CutRun) ([]ident.Root, error) {
	beside, err := a.besideLateStops(ctx, runs)
	roots := append(epochsIn(runs), beside...)
	if len(roots) > limits.RootsPerRevoke {
		return nil, errTooManyCuts
	}
	slices.Sort(roots)
	return roots, err
}

func epochsIn(runs []*pb.CutRun) (roots []ident.Root) {
	for _, run := range runs {
		roots = append(roots, rootsOf(slices.Concat(run.Epochs, run.EndedFirst))...)
	}
	slices.Sort(roots)
	return slices.Compact(roots)
}

func periodOf(sinceMs, untilMs int64) certificate.Period {
	return certificate.Period{Since: revocation.Time(sinceMs), Until: revocation.Time(untilMs)}
}

// findGaps returns the times that touch the period, and whose cuts a restore may have lost.
func (a *Server) findGaps(ctx context.Context, sinceMs, untilMs int64) (gaps []certificate.Period, _ error) {
	m := a.config.Caller.Map()
	if m.Proto.Generation <= 1 {
		return nil, nil
	}
	for _, shard := range m.Shards {
		add := func(fromMs, toMs int64) {
			if gap := periodOf(fromMs, toMs); fromMs < untilMs && sinceMs <= toMs && !slices.Contains(gaps, gap) {
				gaps = append(gaps, gap)
			}
		}
		// An archive of version 4 may lack a log's first events, which then have no time.
		lacksStart := false
		err := a.eachEvent(ctx, shard, &pb.ListAudit{}, func(e *apiv1.AuditEvent) (more bool) {
			if more = e.Action == audit.Lost && e.TimeMs == 0; !more && lacksStart {
				add(0, e.TimeMs)
			}
			lacksStart = more
			return more
		})
		restores := &pb.ListAudit{SinceMs: sinceMs, Action: audit.Restore}
		err = cmp.Or(err, a.eachEvent(ctx, shard, restores, func(e *apiv1.AuditEvent) bool {
			add(audit.KnownUntilMs(e), e.TimeMs) // A lost block may have held a restore, and gives 0.
			return true
		}))
		if err != nil {
			return nil, err
		}
	}
	return gaps, nil
}

// eachEvent visits a shard's events, oldest first, while visit wants more.
func (a *Server) eachEvent(
	ctx context.Context, shard *topology.Group, request *pb.ListAudit, visit func(*apiv1.AuditEvent) (more bool),
) error {
	for {
		page, err := relay.Ask(ctx, a.config.Caller, request, inBackground(shard))
		if err != nil {
			return err
		}
		if slices.ContainsFunc(page.Events, func(e *apiv1.AuditEvent) bool { return !visit(e) }) || !page.More {
			return nil
		}
		after := page.After + uint64(len(page.Events))
		if len(page.Numbers) > 0 {
			after = slices.Max(page.Numbers)
		}
		request = &pb.ListAudit{After: after, SinceMs: request.SinceMs, Action: request.Action}
	}
}
