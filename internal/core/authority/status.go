package authority

import (
	"slices"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/audit"
	"github.com/rootfence/rootfence/internal/core/blocks"
	"github.com/rootfence/rootfence/internal/core/manifest"
	"github.com/rootfence/rootfence/internal/core/rootindex"
	"github.com/rootfence/rootfence/internal/core/shardarchive"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/revocation"
)

// maxWaits bounds the permits and releases that one status names. A provisional certificate names them all.
const maxWaits = 64

// reporter says how roots and their revokes stand.
type reporter struct {
	*revoker
	reportState
	liveSubmitter
	expirer   interface{ expiresAt(root ident.Root) string }
	archivist *shardarchive.Archivist
	reportTables
	crowding crowding
}

// reportState is what a reporter asks of the replicated state.
type reportState interface {
	resolve(ref *apiv1.RootEpoch) (ident.Root, *pb.RootRecord, error)
	unknownAmong(roots [][]byte) error
	checkCut(roots []ident.Root) error
	planFinish(f *pb.Finish) (_ result, writes bool)
	extent(root ident.Root, record *pb.RootRecord) (carriers uint32, partitions []uint32)
	findSurvivors(root ident.Root, record *pb.RootRecord, e evidence) *pb.Survivors
	sharedOf(root ident.Root, most int) *pb.SharedList
	checkNoneIsPartial(request *pb.ListCuts) error
	getEnded(request *pb.GetEnded) *pb.Ended
	fetchCertificates(roots ...ident.Root) (fetches []store.Fetch)
}

// reportTables has what a reporter reads, and never changes.
type reportTables struct {
	*signatures
	roots          *store.Table[*pb.RootRecord]
	counters       *store.Table[*pb.Counter]
	evidence       *store.Table[*pb.Evidence]
	manifests      *manifest.Store
	unacknowledged *indexedSet
	history        rootindex.Index
	blocks         *blocks.Blocks
	audit          *audit.Log
	observed       *observedMarks
}

func (r *reporter) cutAndReport(c *pb.Cut, reply replica.Answer[*pb.Revocations]) {
	asked := r.leader.Arrived()
	r.takeCut(c, func(res result) {
		if res.refusal != nil {
			reply(nil, res.refusal)
			return
		}
		r.startStopwatches(res.cut, asked)
		roots := asRoots(c.Roots)
		r.hurry(roots...)
		r.report(roots, c.WaitMs, c.UntilFirst, reply)
	})
}

// report answers once all the roots, or the first, are acknowledged or forced, or after the wait.
func (r *reporter) report(roots []ident.Root, waitMs uint32, untilFirst bool, reply replica.Answer[*pb.Revocations]) {
	await := r.await
	if untilFirst {
		await = r.awaitAny
	}
	await(roots, hasAnswer, time.Duration(waitMs)*time.Millisecond, func() {
		out := &pb.Revocations{}
		for _, root := range roots {
			out.Revocations = append(out.Revocations, r.revocation(root, r.peek(root)))
		}
		reply(out, nil)
	})
}

var formatTime = revocation.Time

func (r *reporter) acknowledged(root ident.Root, record *pb.RootRecord) bool {
	if record.Cut == nil || record.Final {
		return record.Final && !record.Forced
	}
	return record.Acknowledged || r.revokes[root].state.acknowledged()
}

func (r *reporter) state(root ident.Root, record *pb.RootRecord) string {
	switch {
	case record.Cut == nil:
		return "live"
	case record.Forced:
		return "forced"
	case r.acknowledged(root, record):
		return settledState(record)
	case all(record.Partitions, r.revokes[root].fenced):
		return "fenced"
	}
	return "cut"
}

func (r *reporter) revocation(root ident.Root, record *pb.RootRecord) *apiv1.Revocation {
	if record.HasLeft() {
		return briefRevocation(root, record, r.state(root, record))
	}
	out := &apiv1.Revocation{
		Root: root.Name(), Epoch: root.Epoch(), State: r.state(root, record),
		Forced: record.Forced, Incomplete: record.Loss != nil,
		Suspension: describeSuspension(root, record), Observed: r.observed.during(record),
		Stop: describeStop(record.Stop),
	}
	out.Acknowledged, out.Drained = out.State == "acknowledged", out.State == revocation.Drained
	var partitions []uint32
	out.Carriers, partitions = r.extent(root, record)
	out.Services = make([]string, len(partitions))
	for i, partition := range partitions {
		out.Services[i] = r.groupOf(partition).Service
	}
	slices.Sort(out.Services)
	out.Services = slices.Compact(out.Services)
	if cut := record.Cut; cut != nil {
		out.RevokedBy, out.Reason, out.RevokedAt = cut.Actor, cut.Reason, formatTime(cut.TimeMs)
	}
	survivors, v := record.Survivors, r.revokes[root]
	switch {
	case record.Cut == nil:
		out.Shared = uint32(len(sharedOrdinals(record)) + len(record.Adopted))
	case !record.Final && !revocation.HasEnded(out):
		survivors = r.findSurvivors(root, record, v.evidence)
		r.describePending(out, v, record)
	case mustReadEvidence(record):
		survivors = r.findSurvivors(root, record, r.evidenceOf(root))
	}
	out.Rebound, out.Indeterminate = survivors.GetRebound(), survivors.GetIndeterminate()
	out.Survivors = survivors.GetFirst()
	return out
}

// describePending adds what is already fenced, and what may still land.
func (r *reporter) describePending(out *apiv1.Revocation, v *revoke, record *pb.RootRecord) {
	out.WaitingOn, out.Unconfirmed = r.waits(v, record), v.state.doubtful()
	out.Shared = uint32(len(sharedOrdinals(record)) + len(record.Adopted) - len(v.Releases))
	out.FencedServices = slices.DeleteFunc(slices.Clone(out.Services), func(service string) bool {
		return slices.ContainsFunc(out.WaitingOn, func(w *apiv1.Wait) bool {
			return w.Step == "fence" && w.Service == service
		})
	})
	for _, leaf := range v.Leaves {
		out.OpenPermits += uint32(len(leaf.Open))
	}
}

// waits names every partition that the revoke waits for, and as many permits and releases as fit.
func (r *reporter) waits(v *revoke, record *pb.RootRecord) []*apiv1.Wait {
	var waits []*apiv1.Wait
	if awaitsWhole, _ := r.completion(v.stop); awaitsWhole {
		waits = append(waits,
			&apiv1.Wait{Step: "descendants", Group: r.group.Name, Carrier: v.stop.Named().String()})
	}
	for _, partition := range record.Partitions {
		group, leaf := r.groupOf(partition), v.leaf(partition)
		if !v.fenced(partition) {
			waits = append(waits, &apiv1.Wait{Step: "fence", Service: group.Service, Group: group.Name})
		}
		if v.closed(partition) && leaf.Interim {
			waits = append(waits, &apiv1.Wait{Step: "archive", Service: group.Service, Group: group.Name})
		}
		for i, p := range leaf.GetOpen() {
			if i == 0 || len(waits) < maxWaits {
				waits = append(waits, &apiv1.Wait{
					Step: "permit", Service: group.Service, Group: group.Name,
					Carrier: p.Carrier, AttemptId: p.AttemptId,
				})
			}
		}
	}
	for _, c := range v.shared {
		if len(waits) < maxWaits && c.releasing != notAsked && !v.released(c.Key()) {
			home := r.leader.Map().Shard(c.Home()).Name
			waits = append(waits, &apiv1.Wait{Step: "release", Group: home, Carrier: c.String()})
		}
	}
	return waits
}

func (r *reporter) gauges() *pb.Gauges {
	g := &pb.Gauges{LiveRoots: r.counters.Get(liveRootsKey).GetValue(), PendingRevokes: uint64(len(r.revokes))}
	g.SigningKeysNeeded, g.SigningKeysKnown = r.keysNeeded()
	g.NearlyFullRoots, g.FullestRoot = r.nearlyFull()
	now := r.leader.WallTime().UnixMilli()
	for root := range r.revokes {
		g.OldestPendingMs = max(g.OldestPendingMs, uint64(max(now-r.root(root).Cut.TimeMs, 0)))
	}
	return g
}
