package authority

import (
	"cmp"
	"slices"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/timing"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

const (
	trimEvery = time.Second
	// cutCost is how many spawns take about as long to apply as one root's cut.
	cutCost = 4
)

// revokeFacts is what a revoker asks of the replicated state.
type revokeFacts interface {
	records
	planCut(c *pb.Cut) (_ result, writes bool)
	planHolders(root ident.Root, live liveRoots) (answers []*pb.Release)
	evidenceOf(root ident.Root) evidence
	sharedCarriers(root ident.Root, record *pb.RootRecord) []sharedCarrier
	completion(of *pb.StopRecord) (pending, forced bool)
	holding(carrier ident.Carrier) *pb.Holding
	hasLiveHolder(carrier ident.Carrier, live liveRoots) bool
}

// revoker takes each revoke from its cut to its final evidence. The states on the way are in revokestate.go.
type revoker struct {
	*loop
	revokeFacts
	submitter
	cutForecast
	holderAsker
	feeds          *feeds
	pending        *rootSet
	config         *Config
	archivist      interface{ Suspicion() error }
	evidenceWindow window
	links          *links
	// cuts and bulk pace mass revokes (bulkcuts.go and bulkleaves.go).
	pacing Pacing
	cuts   bulkCuts
	bulk   bulkLeaves
	// revokes has every root that is cut and not final.
	revokes map[ident.Root]*revoke
	// patient has those that are patient (patience.go), and patientWindow holds their evidence.
	patient       map[ident.Root]bool
	patientWindow window
	// partial has those that are partial stops.
	partial []*revoke
	// changed has the revokes with news that step has yet to act on.
	changed  []*revoke
	waiters  map[ident.Root][]*waiter
	woken    []*waiter
	releases perShard[releaseQueue]
	// ended is told of each root that turns final.
	ended    func(ident.Root)
	finished timing.Recent[ident.Root, stopwatch]
	// trimAt is when the feeds are next cut down to what is undelivered.
	trimAt replica.Instant
}

// revoke is what the leader has gathered for one root, committed or not.
type revoke struct {
	// root is the id of the root or the stop, and behind the root whose authority it withdraws.
	root, behind ident.Root
	// stopIndex is the index of a stop's entry, or ownRevoke.
	stopIndex uint64
	// stop is nil for a root.
	stop  *pb.StopRecord
	state revokeState
	pace  pace
	// carriers is the size of its manifest.
	carriers int
	// patience is the state's timer, if it has one.
	patience *timer
	evidence
	// partitions ascends, and confirmed is in the same order. It is nil for a root of
	// version 1, since a partition does not know which of those have indeterminate rows.
	partitions []uint32
	confirmed  []bool
	shared     []sharedCarrier
	holders    liveHolders

	// stopwatch is nil unless the revoke is timed.
	stopwatch *stopwatch
	// inChanged says that it is in revoker.changed.
	inChanged bool
}

func (v *revoke) confirmedAt(partition uint32) bool {
	at, found := slices.BinarySearch(v.partitions, partition)
	return found && v.confirmed != nil && v.confirmed[at]
}

func (v *revoke) fenced(partition uint32) bool {
	return v.confirmedAt(partition) || v.leaf(partition) != nil
}

func (v *revoke) drainedEverywhere() bool {
	return all(v.partitions, func(p uint32) bool { return v.confirmedAt(p) || v.closed(p) })
}

// resume takes up the feeds and revokes that earlier leaders left.
func (r *revoker) resume() {
	for _, partition := range r.feeds.partitions() {
		r.links.to(partition)
	}
	roots := r.pending.all()
	slices.SortStableFunc(roots, func(a, b ident.Root) int {
		return cmp.Compare(r.root(a).Cut.Index, r.root(b).Cut.Index)
	})
	for _, root := range roots {
		r.begin(root, 1, true)
	}
}

// explainsNoConfirmation reports that the leaf's partition has confirmed the fence to nobody, and never will.
func explainsNoConfirmation(leaf *pb.PartitionLeaf) bool {
	return len(leaf.Open) > 0 && !leaf.MayConfirm || len(leaf.Abandoned)+len(leaf.Unknown.GetCarriers()) > 0
}

// takeCut calls done once the roots are cut, or with the refusal.
func (r *revoker) takeCut(c *pb.Cut, done func(result)) {
	decide(r.loop, func() (result, bool) { return r.planCut(c) }, done, func() {
		r.expectCuts(len(c.Roots))
		if len(c.Roots) <= r.pacing.LoneRoots || r.leader.Suspect() { // A suspect shard delivers no fence.
			submitCut(r, c, done)
			return
		}
		r.crowding() // The meter then has a figure when the first leaves are due.
		r.cuts.add(c, done)
	})
}

// begin starts on a root that this leader has cut, as one of so many, or that it has inherited.
func (r *revoker) begin(root ident.Root, together int, inherited bool) {
	record := r.root(root)
	v := &revoke{
		root: root, evidence: r.evidenceOf(root), partitions: record.Partitions, shared: r.sharedCarriers(root, record),
		behind: rootBehind(root, record.Stop), carriers: int(record.Carriers),
	}
	if record.Stop != nil {
		v.stop, v.stopIndex = record.Stop, record.Cut.Index
	}
	if v.stop.GetPartial() {
		r.partial = append(r.partial, v)
	}
	if record.Version >= uint32(topology.SecondVersion) {
		v.confirmed = make([]bool, len(v.partitions))
	}
	switch {
	case record.Acknowledged:
		r.enter(v, collecting)
	case v.confirmed == nil || record.Slow || len(v.shared) > 0 && !record.HoldersNamed:
		r.enter(v, draining)
	case inherited && !slices.ContainsFunc(v.Leaves, explainsNoConfirmation):
		r.enter(v, inDoubt)
	case record.HoldersNamed:
		r.enter(v, named)
	default:
		r.enter(v, confirming)
	}
	r.revokes[root] = v
	switch {
	case !inherited && mayBePatient(v, record):
		r.beginPatiently(v)
	case r.goesAlone(v, together):
		r.wantLeaves(v)
	case inherited: // Its fences may be applied, and then only its leaves can say so.
		r.queueForLot(v)
	default:
		r.beginInBulk(v)
	}
	// Among many revokes, an answer would be too old by the time that the root has drained.
	if len(v.shared) > len(v.Releases) && r.pressing() <= maxNaming {
		r.refreshLiveHolders(v, func() {
			if !inherited {
				r.nameHoldersOf(v)
			}
		})
	}
	r.touch(v)
}

func (r *revoker) wantLeaves(v *revoke) {
	for _, partition := range v.partitions {
		r.links.to(partition).want(v)
	}
}

func (r *revoker) touch(v *revoke) {
	if !v.inChanged {
		v.inChanged, r.changed = true, append(r.changed, v)
	}
}

// confirm takes a partition's word that the root has drained, with no indeterminate row. It gives that word once.
func (r *revoker) confirm(root ident.Root, partition uint32) {
	v := r.revokes[root]
	if v == nil || v.confirmed == nil {
		return
	}
	if at, found := slices.BinarySearch(v.partitions, partition); found {
		v.confirmed[at] = true
		r.endDoubt(v)
		r.touch(v)
	}
}

func (r *revoker) endDoubt(v *revoke) {
	if v.state != inDoubt {
		return
	}
	r.become(v, confirming)
	if r.root(v.root).HoldersNamed {
		// The names may be as old as the outage that this leader follows.
		p := r.newProgress(nil)
		p.markSlow(v)
		p.submit(nil)
	}
}

func (r *revoker) gather(leaves []*pb.PartitionLeaf) {
	for _, leaf := range leaves {
		v := r.revokes[ident.Root(leaf.Root)]
		if v == nil || !slices.Contains(v.partitions, leaf.Partition) {
			continue
		}
		if leaf.Confirms {
			r.confirm(v.root, leaf.Partition)
		}
		if explainsNoConfirmation(leaf) {
			r.endDoubt(v)
		}
		if news := v.addLeaf(leaf); news {
			r.touch(v)
		}
	}
}

// step acts on the news about revokes, and submits what has become due. It returns when it has more to do.
func (r *revoker) step(now replica.Instant) replica.Instant {
	prompt, alone := r.newProgress(nil), r.newProgress(&r.evidenceWindow)
	bulk, patient := r.newProgress(&r.bulk.window), r.newProgress(&r.patientWindow)
	for len(r.changed) > 0 {
		v := r.changed[0]
		r.changed[0], r.changed, v.inChanged = nil, r.changed[1:], false
		switch {
		case v.state == final:
		case v.pace != lone:
			r.advance(v, prompt, bulk)
		case r.patient[v.root]:
			r.advance(v, prompt, patient)
		default:
			r.advance(v, prompt, alone)
		}
	}
	if now >= r.trimAt {
		r.trimAt = now + trimEvery
		prompt.Applied = r.links.delivered()
	}
	prompt.submit(nil)
	alone.submit(nil)
	bulk.submit(nil)
	patient.submit(nil)
	r.answerWoken()
	return min(r.trimAt, r.askForReleases(now))
}

// end forgets a revoke that is final.
func (r *revoker) end(v *revoke) {
	delete(r.revokes, v.root)
	delete(r.patient, v.root)
	r.partial = slices.DeleteFunc(r.partial, func(other *revoke) bool { return other == v })
	for _, waiting := range r.partial {
		if waiting.behind == v.behind {
			r.touch(waiting)
		}
	}
	r.endStopwatch(v)
	r.become(v, final)
	r.ended(v.root)
	v.evidence = evidence{&pb.Evidence{}}
}
