package authority

import (
	"cmp"
	"slices"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// A revoke is acknowledged in one of two ways.
//
// Early, with no commit after the fences: it has no shared carrier, and every partition has confirmed its fence to
// this leader. A fence is confirmed only once, so one confirmation, or one leaf that shows why there was none, proves
// to a later leader that no earlier one acknowledged it. Until it has such proof, that leader is in doubt.
//
// Otherwise by an entry, which also commits its releases and survivors. That entry has all the evidence, unless
// many revokes are under way.

const (
	// stormMemory is how long after a cut more are expected.
	stormMemory = 500 * time.Millisecond
	// slowAfter is when a revoke gives up the early way, so that no later leader is in doubt about it.
	slowAfter = time.Second
	trimEvery = time.Second
	// With more than massRevokes waiting for their acknowledgements, evidence gives way to them.
	massRevokes = 256
)

// revoke is what the leader has gathered for one root, committed or not.
type revoke struct {
	root  ident.Root
	began replica.Instant
	evidence
	// partitions ascends, and confirmed is in the same order. It is nil for a root of
	// version 1, since a partition does not know which of those have indeterminate rows.
	partitions []uint32
	confirmed  []bool
	shared     []sharedCarrier
	holders    liveHolders

	// early: it may be acknowledged early. inDoubt: an earlier leader may have done so.
	early, inDoubt bool
	acknowledged   bool
	// acknowledging: the command that acknowledges it is submitted, or applied.
	acknowledging bool
	finishing     finishStep
	// queued: it is in role.changed. uncommitted: it may hold something that no entry has.
	queued, uncommitted bool
	// whenFinal has the requests for its certificate.
	whenFinal []*finalWaiter
}

type finishStep uint8

const (
	gathering finishStep = iota
	// waitingForRoom: it is in role.complete.
	waitingForRoom
	evidenceSubmitted
)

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
func (r *role) resume() {
	for _, partition := range r.feeds.partitions() {
		r.link(partition)
	}
	roots := r.pending.all()
	slices.SortStableFunc(roots, func(a, b ident.Root) int {
		return cmp.Compare(r.root(a).Cut.Index, r.root(b).Cut.Index)
	})
	for _, root := range roots {
		v := r.begin(root)
		v.inDoubt = v.early && !slices.ContainsFunc(v.Leaves, explainsNoConfirmation)
	}
}

// explainsNoConfirmation reports that the leaf's partition has confirmed the fence to nobody.
func explainsNoConfirmation(leaf *pb.PartitionLeaf) bool {
	return len(leaf.Open)+len(leaf.Abandoned)+len(leaf.Unknown.GetCarriers()) > 0
}

func (r *role) takeCut(c *pb.Cut, reply replica.Answer[*pb.Revocations]) {
	done := func(res result) {
		if res.refusal != nil {
			reply(nil, res.refusal)
			return
		}
		roots := make([]ident.Root, len(c.Roots))
		for i, key := range c.Roots {
			roots[i] = ident.Root(key)
		}
		r.await(roots, c.WaitMs, reply)
	}
	decide(r, func() (result, bool) { return r.planCut(c) }, done, func() {
		r.submitNow(&pb.ShardEntry{Command: &pb.ShardEntry_Cut{Cut: c}}, cutCost*len(c.Roots), done)
	})
}

// cutCost is how many spawns take about as long to apply as one root's cut.
const cutCost = 4

func (r *role) beginAll(roots []ident.Root) {
	for _, root := range roots {
		r.begin(root)
		r.stormUntil = r.leader.Now() + stormMemory
		r.noteMassProgress()
	}
}

func (r *role) noteMassProgress() {
	if r.unanswered > massRevokes {
		r.massUntil = r.leader.Now() + yieldingFetchEvery
	}
}

func (r *role) begin(root ident.Root) *revoke {
	record := r.root(root)
	v := &revoke{
		root: root, began: r.leader.Now(), evidence: r.evidenceOf(root), partitions: record.Partitions,
		shared: r.sharedCarriers(root, record), acknowledged: record.Acknowledged, acknowledging: record.Acknowledged,
	}
	if record.Version >= uint32(topology.SecondVersion) {
		v.confirmed = make([]bool, len(v.partitions))
		v.early = len(v.shared) == 0 && !record.Slow && !record.Acknowledged
	}
	if v.early {
		r.unmarked = append(r.unmarked, v)
	}
	if !v.acknowledged {
		r.unanswered++
	}
	r.revokes[root] = v
	for _, partition := range v.partitions {
		r.link(partition).want(v)
	}
	if len(v.shared) > len(v.Releases) {
		r.refreshLiveHolders(v)
	}
	r.touch(v)
	return v
}

func (r *role) touch(v *revoke) {
	v.uncommitted = true
	if !v.queued {
		v.queued, r.changed = true, append(r.changed, v)
	}
}

// confirm takes a partition's word that the root had drained at its fence, with no indeterminate row.
func (r *role) confirm(root ident.Root, partition uint32) {
	v := r.revokes[root]
	if v == nil || v.confirmed == nil {
		return
	}
	if at, found := slices.BinarySearch(v.partitions, partition); found {
		v.confirmed[at], v.inDoubt = true, false
		r.touch(v)
	}
}

func (r *role) gather(leaves []*pb.PartitionLeaf) {
	for _, leaf := range leaves {
		v := r.revokes[ident.Root(leaf.Root)]
		if v == nil || !slices.Contains(v.partitions, leaf.Partition) {
			continue
		}
		v.inDoubt = v.inDoubt && !explainsNoConfirmation(leaf)
		if news := v.addLeaf(leaf); news {
			r.touch(v)
		}
	}
}

// advance acts on the news about revokes, and commits what has become due.
func (r *role) advance(now replica.Instant) {
	var drained []*revoke
	for len(r.changed) > 0 {
		v := r.changed[0]
		r.changed[0], r.changed, v.queued = nil, r.changed[1:], false
		if r.revokes[v.root] != v {
			continue
		}
		released := r.releaseDrained(v, now)
		if !released || !v.drainedEverywhere() {
			continue
		}
		if v.early && all(v.partitions, v.confirmedAt) {
			r.announce(v)
		}
		if v.finishing == gathering && v.allClosed(v.partitions) {
			v.finishing, r.complete = waitingForRoom, append(r.complete, v)
		}
		drained = append(drained, v)
	}
	progress := r.newProgress()
	for len(r.complete) > 0 && r.evidenceBytes+progress.size < maxEvidenceBytes {
		if v := r.complete[0]; r.revokes[v.root] == v {
			progress.finish(v)
		}
		r.complete[0], r.complete = nil, r.complete[1:]
	}
	for _, v := range drained {
		saysLess := slices.Contains(v.confirmed, true)
		if v.finishing != evidenceSubmitted && !v.acknowledging && saysLess && !v.hasAbandoned() {
			progress.acknowledge(v)
		}
	}
	if now >= r.trimAt {
		r.trimAt = now + trimEvery
		progress.trimFeeds()
		r.markSlow(progress, now)
	}
	progress.submit(nil)
}

// announce tells those who wait that the revoke is acknowledged.
func (r *role) announce(v *revoke) {
	if !v.acknowledged && r.revokes[v.root] == v {
		r.unanswered--
		r.noteMassProgress()
	}
	v.acknowledged, v.inDoubt = true, false
	r.wake(v.root)
}

func (r *role) markSlow(progress *progress, now replica.Instant) {
	r.unmarked = slices.DeleteFunc(r.unmarked, func(v *revoke) bool {
		if !v.early || v.acknowledged || r.revokes[v.root] != v {
			return true
		}
		slow := !v.inDoubt && now >= v.began+slowAfter
		if slow {
			progress.markSlow(v)
		}
		return slow
	})
}

// end forgets a revoke that is final.
func (r *role) end(v *revoke) {
	if r.revokes[v.root] != v {
		return
	}
	if !v.acknowledged {
		r.unanswered--
	}
	delete(r.revokes, v.root)
	r.wake(v.root)
	r.watchlist.add(v.root, r.leader.Now())
	for _, w := range v.whenFinal {
		r.timers.cancel(w.timeout)
		w.run()
	}
	v.evidence, v.whenFinal = evidence{&pb.Evidence{}}, nil
}
