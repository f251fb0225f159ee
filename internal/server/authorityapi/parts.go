package authorityapi

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/revocation"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

// A shard calls its part of a stop drained. This file asks the carrier's other roots, and so says how the whole stands.

const (
	// wholeTimeout is how long a silent shard, or the archive, may hold up an answer about parts.
	wholeTimeout = 2 * time.Second
	// wholeReads is how many stops one call asks about at a time.
	wholeReads = 64
)

// wholeStops is by the id of the carrier.
type wholeStops map[string]revocation.WholeStop

// judgeParts returns the states, in which each drained part has that of its whole stop. It gives the other parts
// until then to end. Without a drained part it asks nobody.
func (a *Server) judgeParts(ctx context.Context, states []*apiv1.Revocation, until time.Time) []*apiv1.Revocation {
	if !slices.ContainsFunc(states, (*apiv1.Revocation).GetDrained) {
		return states
	}
	return a.findWholes(ctx, states, wholeStops{}, until).judge(states)
}

// judgeStop is judgeParts for the cuts of one stop. Some may be parts of the stop of an ancestor.
func (a *Server) judgeStop(
	ctx context.Context, named ident.Carrier, whole revocation.WholeStop, until time.Time,
) []*apiv1.Revocation {
	return a.findWholes(ctx, whole.Cuts, wholeStops{named.String(): whole}, until).judge(whole.Cuts)
}

func (wholes wholeStops) judge(states []*apiv1.Revocation) []*apiv1.Revocation {
	states = slices.Clone(states)
	for i, state := range states {
		if state.GetDrained() {
			states[i] = wholes[state.Stop.Carrier].Judge(state)
		}
	}
	return states
}

// findWholes adds the stops of the drained parts to those that are known.
func (a *Server) findWholes(
	ctx context.Context, states []*apiv1.Revocation, known wholeStops, until time.Time,
) wholeStops {
	wanted := map[string]bool{}
	for _, state := range states {
		if carrier := state.GetStop().GetCarrier(); state.GetDrained() && known[carrier].Cuts == nil {
			wanted[carrier] = true
		}
	}
	return a.addWholes(ctx, slices.Collect(maps.Keys(wanted)), known, until)
}

// addWholes adds the stops of the carriers to those that are known.
func (a *Server) addWholes(ctx context.Context, carriers []string, known wholeStops, until time.Time) wholeStops {
	patience := max(time.Until(until), 0) + wholeTimeout + time.Duration(len(carriers))*time.Millisecond
	if deadline, ok := ctx.Deadline(); ok {
		patience = min(patience, time.Until(deadline)-replyMargin/2)
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	found := make([]revocation.WholeStop, len(carriers))
	var reads errgroup.Group
	reads.SetLimit(wholeReads)
	for i, carrier := range carriers {
		reads.Go(func() error {
			found[i] = a.findWhole(ctx, carrier, until)
			return nil
		})
	}
	_ = reads.Wait()
	for i, carrier := range carriers {
		known[carrier] = found[i]
	}
	return known
}

// findWhole asks each of a carrier's roots, as a dry run of its stop does.
func (a *Server) findWhole(ctx context.Context, id string, until time.Time) (whole revocation.WholeStop) {
	carrier, err := ident.ParseCarrier(id)
	if err != nil {
		return whole
	}
	look := &pb.StopCarrier{Carrier: carrier.Key(), Order: &pb.StopOrder{}, DryRun: true}
	for {
		home, err := a.stopUnder(ctx, carrier.Birth, look, time.Now())
		if reason.Of(err) == reason.NotFound { // A restore has lost the birth root.
			return revocation.WholeStop{Cuts: []*apiv1.Revocation{{Forced: true}}}
		} else if err != nil {
			return whole
		}
		cuts, err := a.stopElsewhere(ctx, home, look, until)
		if err != nil {
			return whole
		}
		whole = wholeOf(home, cuts)
		if whole.State() != revocation.Drained || !pause.For(ctx, min(nextWait(until), waitSlice/5)) ||
			nextWait(until) == 0 || a.config.Life.Err() != nil {
			return whole
		}
	}
}

// wholeOf counts a call that the birth root knows to be abandoned, and a root that a restore has lost.
func wholeOf(home *pb.StopState, cuts []*apiv1.Revocation) revocation.WholeStop {
	return revocation.WholeStop{Cuts: cuts, MayLand: home.Abandoned || len(cuts) <= len(home.OtherRoots)}
}

// withoutParts keeps drained parts from a listener, since their states are not yet those of the whole.
func withoutParts(tell listener) listener {
	if tell == nil {
		return nil
	}
	return func(shard *topology.Group, states []*apiv1.Revocation) {
		if states = slices.DeleteFunc(states, (*apiv1.Revocation).GetDrained); len(states) > 0 {
			tell(shard, states)
		}
	}
}

// tellOfParts tells a listener, which may be nil, of the drained parts whose whole stops have ended.
func (a *Server) tellOfParts(tell listener, states []*apiv1.Revocation) {
	for _, state := range states {
		if tell != nil && state.Drained && revocation.IsFinal(state) {
			tell(a.shardOf(state.Root), []*apiv1.Revocation{state})
		}
	}
}

// wholeStopsAmong returns what an index of these epochs says of the stops of its parts: see certificate.Index.
func (a *Server) wholeStopsAmong(ctx context.Context, states []*apiv1.Revocation) (carriers []string, _ error) {
	wholes := a.findWholes(ctx, states, wholeStops{}, time.Now())
	if len(wholes) == 0 {
		return nil, nil
	}
	certified := map[string]bool{}
	for _, state := range states {
		certified[revocation.Name(state)] = isFinal(state)
	}
	hidesDoubt := func(cut *apiv1.Revocation) bool { return !certified[revocation.Name(cut)] && hasDoubt(cut) }
	for _, carrier := range slices.Sorted(maps.Keys(wholes)) {
		switch whole := wholes[carrier]; {
		case whole.Cuts == nil:
			return nil, errSilentRoot(carrier)
		case whole.State() == "acknowledged" && !slices.ContainsFunc(whole.Cuts, hidesDoubt):
			carriers = append(carriers, carrier)
		}
	}
	return carriers, nil
}

// hasDoubt reports a cut whose certificate will not be quiescent, even once it is acknowledged.
func hasDoubt(cut *apiv1.Revocation) bool { return cut.Indeterminate > 0 || len(cut.Observed) > 0 }

func errSilentRoot(carrier string) error {
	return reason.Unavailable.Errorf("a root of carrier %s did not say how its stop stands; try again", carrier)
}

// besideLateStops returns what a list of the runs' epochs needs, so as not to pass for more than it shows. A stop
// makes no part if all its carrier's roots were cut before, and the list then has only those that had finished or
// expired. So it also gets each other cut of that carrier that is pending, forced or in doubt.
func (a *Server) besideLateStops(ctx context.Context, runs []*pb.CutRun) (beside []ident.Root, _ error) {
	wanted := map[string]bool{}
	for _, run := range runs {
		for _, carrier := range run.LateCarriers {
			wanted[carrier] = true
		}
	}
	if len(wanted) == 0 {
		return nil, nil
	}
	listed := epochsIn(runs)
	states, err := a.look(ctx, listed)
	if err != nil {
		return nil, err
	}
	for _, state := range states {
		if state.GetStop().GetPart() { // It speaks for its whole stop.
			delete(wanted, state.Stop.Carrier)
		}
	}
	for carrier, whole := range a.addWholes(ctx, slices.Collect(maps.Keys(wanted)), wholeStops{}, time.Now()) {
		cuts, err := uncleanCuts(carrier, whole)
		if err != nil {
			return nil, err
		}
		beside = append(beside, rootsOf(cuts)...)
	}
	slices.Sort(beside)
	return slices.DeleteFunc(slices.Compact(beside), func(root ident.Root) bool {
		_, isListed := slices.BinarySearch(listed, root)
		return isListed
	}), nil
}

// uncleanCuts returns the cuts that keep a stop from being acknowledged and quiescent. It fails if none can show that.
func uncleanCuts(carrier string, whole revocation.WholeStop) ([]*apiv1.Revocation, error) {
	isLive := func(cut *apiv1.Revocation) bool { return cut.State == stateLive }
	if whole.Cuts == nil || slices.ContainsFunc(whole.Cuts, isLive) {
		return nil, errSilentRoot(carrier)
	}
	isShownForced := func(cut *apiv1.Revocation) bool { return cut.Forced && cut.Root != "" }
	if whole.State() == "forced" && !slices.ContainsFunc(whole.Cuts, isShownForced) {
		return nil, reason.Forced.Errorf("the stop of carrier %s is not acknowledged, and no certificate shows that: "+
			"a restore ended a root that held it, so one of its calls may still land; name the roots instead", carrier)
	}
	return slices.DeleteFunc(slices.Clone(whole.Cuts), func(cut *apiv1.Revocation) bool {
		return isFinal(cut) && !cut.Forced && !hasDoubt(cut)
	}), nil
}
