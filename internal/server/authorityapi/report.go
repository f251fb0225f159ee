package authorityapi

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/authority"
	"github.com/rootfence/rootfence/internal/server/relay"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/internal/wire/stopreport"
	"github.com/rootfence/rootfence/reason"
)

const (
	// sharedTimeout is how long a report waits for the shards of other roots, which it can do without.
	sharedTimeout = 2 * time.Second
	// sharersPerChunk is small, since a shard may have to read each one's manifest.
	sharersPerChunk = 32
)

// GetStopReport implements apiv1.AuthorityServer.
func (a *Server) GetStopReport(ctx context.Context, r *apiv1.GetStopReportRequest) (*apiv1.StopReport, error) {
	err := cmp.Or(a.mayRead(ctx, r.Roots...), checkEpochs(r.Roots))
	if err != nil {
		return nil, err
	}
	if len(r.Roots) == 0 {
		return nil, reason.Invalid.Errorf("roots is empty; name the epochs to report on")
	}
	if r.Carrier == "" {
		return a.StopReport(ctx, distinct(rootsOf(r.Roots)), 0)
	}
	named, err := ident.ParseCarrier(r.Carrier)
	if err != nil {
		return nil, reason.Invalid.Errorf("carrier is not a carrier's id; send the one that RevokeCarrier was given")
	}
	return a.reportOn(ctx, distinct(rootsOf(r.Roots)), &named, 0)
}

// StopReport is GetStopReport for the node's own use, which needs no key.
// It first gives revokes that long to be acknowledged, since only then are their survivors known.
func (a *Server) StopReport(ctx context.Context, roots []ident.Root, wait time.Duration) (*apiv1.StopReport, error) {
	return a.reportOn(ctx, roots, nil, wait)
}

// reportOn takes the carrier whose stop the roots stand for, or nil.
func (a *Server) reportOn(
	ctx context.Context, roots []ident.Root, named *ident.Carrier, wait time.Duration,
) (*apiv1.StopReport, error) {
	until := time.Now().Add(wait)
	states, err := a.look(ctx, roots)
	if err == nil && wait > 0 {
		a.followAll(ctx, states, until)
	}
	if err == nil {
		err = a.askSuspended(ctx, states)
	}
	if err != nil {
		return nil, err
	}
	a.completeIfIdle(ctx, states)
	states = a.judgeParts(ctx, states, until)
	report := stopreport.Report{Epochs: a.explainWaits(ctx, states...), OfCarrier: named != nil}
	var beyond beyondStop
	report.Shared, report.Whole = a.findShared(ctx, states, &beyond)
	if named != nil {
		a.lookBeyondRevokes(ctx, states, *named, &beyond)
	}
	report.Whole = report.Whole && !beyond.unknown && len(beyond.roots) == 0
	for _, root := range slices.Compact(slices.Sorted(slices.Values(beyond.roots))) {
		report.SpawnedUnder = append(report.SpawnedUnder, epochOf(root))
	}
	return &apiv1.StopReport{
		Revocations: report.Epochs, Shared: report.Shared, Partial: !report.Whole, SpawnedUnder: report.SpawnedUnder,
		Summary: report.Summary(), Findings: report.Findings(), Next: report.NextSteps(""),
	}, nil
}

// askSuspended replaces the state of each suspended epoch with one that has what its partitions say now.
func (a *Server) askSuspended(ctx context.Context, states []*apiv1.Revocation) error {
	var places []int
	var steps []*pb.SuspensionState
	for place, state := range states {
		if s := state.GetSuspension(); s != nil {
			places = append(places, place)
			steps = append(steps, &pb.SuspensionState{Revocation: state, Step: 2*uint64(s.Number) - 1})
		}
	}
	slotOf := func(s *pb.SuspensionState) ident.Slot { return ident.SlotOf(s.Revocation.Root) }
	return eachChunk(a.config.Caller.Map(), steps, slotOf, rootsPerChunk, func(c chunk[*pb.SuspensionState]) error {
		for _, s := range c.items {
			epoch := &apiv1.RootEpoch{Root: s.Revocation.Root, Epoch: s.Revocation.Epoch}
			detail, err := a.read(ctx, &pb.Inspect{Root: epoch})
			if err != nil {
				return err
			}
			s.Partitions = detail.Partitions
		}
		for i, change := range a.followSteps(ctx, c.items, false, time.Now().Add(waitSlice)) {
			states[places[c.places[i]]] = change.Revocation
		}
		return nil
	})
}

// findShared returns the carriers that the epochs share, each with its holders, and whether that is all of them.
func (a *Server) findShared(
	ctx context.Context, states []*apiv1.Revocation, beyond *beyondStop,
) (all []*apiv1.SharedCarrier, whole bool) {
	ctx, cancel := context.WithTimeout(ctx, sharedTimeout)
	defer cancel()
	sharers := rootsOf(slices.DeleteFunc(slices.Clone(states), func(s *apiv1.Revocation) bool {
		return !stopreport.MayGoOn(s)
	}))
	lists := a.wholeLists(ctx, sharers)
	found, whole := map[ident.Carrier]*apiv1.SharedCarrier{}, true
	var births []ident.Root
	for _, root := range sharers {
		whole = whole && lists[root] != nil && !lists[root].Partial && !lists[root].MayHaveSpared
		for _, entry := range lists[root].GetCarriers() {
			carrier := ident.CarrierFromKey(entry.Carrier)
			if found[carrier] == nil && len(all) == limits.SharedPerReport {
				whole = false
				continue
			}
			if found[carrier] == nil {
				found[carrier] = &apiv1.SharedCarrier{Id: carrier.String(), Name: entry.Name}
				all, births = append(all, found[carrier]), append(births, carrier.Birth)
			}
			found[carrier].ListedBy = append(found[carrier].ListedBy, epochOf(root))
		}
	}
	// Only a carrier's birth root knows who holds it.
	a.listShared(ctx, slices.DeleteFunc(distinct(births), func(r ident.Root) bool { return lists[r] != nil }), lists)
	holders := a.findHolders(ctx, states, lists, found)
	for carrier, shared := range found {
		birth := lists[carrier.Birth]
		// An archived birth root lists none, since they have all ended.
		if shared.Holders = holders[carrier]; shared.Holders == nil &&
			(birth == nil || birth.Partial && !birth.Archived) {
			shared.Holders = []*apiv1.Holder{holderOf(carrier, carrier.Birth, nil)}
		}
		shared.Keeper = keeperAmong(shared.Holders)
		shared.Abandoned = slices.Contains(birth.GetAbandoned(), carrier.Ordinal)
	}
	beyond.addStops(states, lists)
	return all, whole
}

// listing is one carrier under one root.
type listing struct {
	root    ident.Root
	carrier ident.Carrier
}

func entriesIn(lists map[ident.Root]*pb.SharedList) map[listing]*pb.SharedEntry {
	entries := map[listing]*pb.SharedEntry{}
	for root, list := range lists {
		for _, entry := range list.GetCarriers() {
			entries[listing{root, ident.CarrierFromKey(entry.Carrier)}] = entry
		}
	}
	return entries
}

// keeperAmong returns the holder under which a carrier can do the most, or nil if all are revoked.
func keeperAmong(holders []*apiv1.Holder) *apiv1.Holder {
	for _, state := range []string{stateLive, stopreport.UnknownHolder, "suspended"} {
		for _, holder := range slices.Backward(holders) {
			if holder.State == state {
				return holder
			}
		}
	}
	return nil
}

// wholeLists is listShared, with the lists of archived epochs read from the archive.
func (a *Server) wholeLists(ctx context.Context, roots []ident.Root) map[ident.Root]*pb.SharedList {
	lists := map[ident.Root]*pb.SharedList{}
	a.listShared(ctx, roots, lists)
	for _, root := range roots {
		if brief := lists[root]; brief.GetArchived() {
			lists[root] = cmp.Or(a.sharedOfArchived(ctx, root, brief), brief)
		}
	}
	return lists
}

// sharedOfArchived reads the list from the archive, or returns nil.
func (a *Server) sharedOfArchived(ctx context.Context, root ident.Root, brief *pb.SharedList) *pb.SharedList {
	detail, err := a.read(ctx, &pb.Inspect{Root: epochOf(root), Manifest: true})
	if err != nil {
		return nil
	}
	list := &pb.SharedList{Archived: true, Abandoned: brief.Abandoned, MayHaveSpared: brief.MayHaveSpared}
	for _, c := range authority.Carriers(detail) {
		if carrier, err := ident.ParseCarrier(c.Id); err == nil && c.Shared {
			list.Carriers = append(list.Carriers, &pb.SharedEntry{Carrier: carrier.Key(), Name: c.Name})
		}
	}
	return list
}

// listShared adds the lists of the roots whose shards answer.
func (a *Server) listShared(ctx context.Context, roots []ident.Root, into map[ident.Root]*pb.SharedList) {
	lists := make([]*pb.SharedList, len(roots))
	_ = eachChunk(a.config.Caller.Map(), roots, ident.Root.Slot, sharersPerChunk, func(c chunk[ident.Root]) error {
		reply, err := relay.Ask(ctx, a.config.Caller, &pb.ListShared{Roots: keysOf(c.items)}, &relay.Call{To: c.shard})
		if err == nil && len(reply.Lists) == len(c.items) {
			for i, place := range c.places {
				lists[place] = reply.Lists[i]
			}
		}
		return err
	})
	for i, root := range roots {
		into[root] = lists[i]
	}
}

// findHolders returns the holders of each wanted carrier that its birth root lists. It asks about those
// that are not among the known.
func (a *Server) findHolders(
	ctx context.Context, known []*apiv1.Revocation,
	lists map[ident.Root]*pb.SharedList, wanted map[ident.Carrier]*apiv1.SharedCarrier,
) map[ident.Carrier][]*apiv1.Holder {
	held := map[ident.Carrier][]ident.Root{}
	var unlisted []ident.Root
	for at, entry := range entriesIn(lists) {
		if at.carrier.Birth != at.root || wanted[at.carrier] == nil {
			continue
		}
		held[at.carrier] = nil
		for _, key := range entry.Holders {
			if held[at.carrier] = append(held[at.carrier], ident.Root(key)); lists[ident.Root(key)] == nil {
				unlisted = append(unlisted, ident.Root(key))
			}
		}
	}
	// Only a holder knows whether it has stopped a carrier, and that stop then speaks for the holder.
	soon, cancel := context.WithTimeout(ctx, sharedTimeout/4) // A silent shard must leave time for the others' states.
	defer cancel()
	a.listShared(soon, distinct(unlisted), lists)
	entries, states := entriesIn(lists), map[ident.Root]*apiv1.Revocation{}
	cutOf := func(root ident.Root, carrier ident.Carrier) ident.Root {
		return cmp.Or(ident.Root(entries[listing{root, carrier}].GetStop()), root)
	}
	for carrier, roots := range held {
		for _, root := range roots {
			states[cutOf(root, carrier)] = nil
		}
	}
	for i, root := range rootsOf(known) {
		states[root] = known[i]
	}
	roots := slices.DeleteFunc(slices.Collect(maps.Keys(states)), func(r ident.Root) bool { return states[r] != nil })
	answers, _ := a.look(ctx, roots) // One whose shard does not answer stays unknown.
	_ = a.askSuspended(ctx, answers) // A suspension that could not be asked about has not taken hold.
	for i, root := range roots {
		states[root] = answers[i]
	}
	holders := map[ident.Carrier][]*apiv1.Holder{}
	for carrier, roots := range held {
		holders[carrier] = []*apiv1.Holder{}
		for _, root := range roots {
			holders[carrier] = append(holders[carrier], holderOf(carrier, root, states[cutOf(root, carrier)]))
		}
	}
	return holders
}

func holderOf(carrier ident.Carrier, root ident.Root, state *apiv1.Revocation) *apiv1.Holder {
	holder := &apiv1.Holder{
		Root: root.Name(), Epoch: root.Epoch(), State: cmp.Or(revocation.State(state), stopreport.UnknownHolder),
		Suspending: state.GetSuspension() != nil && state.Suspension.State != revocation.HoldAcknowledged,
	}
	if state.GetStop() != nil {
		holder.Stop = state.Root
	}
	if state.GetDrained() {
		holder.State = revocation.Drained // The carrier's other holders speak for themselves.
	}
	for _, wait := range state.GetWaitingOn() {
		if wait.Step == "fence" || wait.Step == "permit" && wait.Carrier == carrier.String() {
			holder.WaitingOn = append(holder.WaitingOn, wait)
		}
	}
	return holder
}
