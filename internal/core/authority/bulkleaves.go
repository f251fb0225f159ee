package authority

import (
	"slices"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
)

// A revoke is in bulk if it was cut with many others. Its fences go at once, and confirmations acknowledge it. Its
// leaves are fetched in lots, from all partitions at the same time, and no faster than the log takes them. So the
// leader holds a few lots of evidence however many roots are revoked, and a lone revoke passes all of them.
// Like patience, this changes only when each step is taken.

// Pacing says how a shard divides up mass revokes. Only tests set it, to reach that code with few roots.
type Pacing struct {
	// LoneRoots is the most roots in a cut that is not in bulk.
	LoneRoots int
	// LotFences is about how many fences a lot of cuts makes, and LotBytes how much evidence a lot of leaves has.
	LotFences, LotBytes int
}

var defaultPacing = Pacing{LoneRoots: 8, LotFences: 768, LotBytes: 512 << 10}

const (
	// Each lone root adds loneDebt to a debt that time pays off. While that is above the debt of loneBurst of the
	// largest lone cuts, they are so many that they go in bulk too.
	loneDebt, loneBurst = time.Millisecond, 32
	// emptyLeafBytes is the size of a signed leaf without tallies.
	emptyLeafBytes = 600
	// maxYield is how long evidence gives way to cuts in bulk. That bounds its delay, and never its rate.
	maxYield = 1500 * time.Millisecond
	// After a lot, the next waits restPerByte for each of its bytes, times the cube of the node's crowding. So
	// evidence and certificates take the cores that are idle, and a fraction of one where none are.
	restPerByte, maxCrowding = 50 * time.Nanosecond, 2.3
	// Lots go on without a partition that has answered nothing for silentAfter. One that answers and lacks
	// some leaf, or a slow store, holds up each lot for at most maxLotGap.
	silentAfter, maxLotGap = 500 * time.Millisecond, time.Second
)

// pace says when a revoke's leaves are asked for.
type pace uint8

const (
	// lone: at once, or as patience.go has it.
	lone pace = iota
	// held: it is in bulk, and waits for its confirmations and releases.
	held
	// queued: it waits for a lot.
	queued
	// fetched: its lot has begun.
	fetched
)

// bulkLeaves has the revokes in bulk that wait for their leaves to be fetched.
type bulkLeaves struct {
	// needed has those that cannot drain without leaves. They go ahead of the drained ones.
	needed, drained []*revoke
	// drainedSince is when drained was last empty.
	drainedSince replica.Instant
	// deferred has those that a silent partition would keep from becoming final, until retryAt.
	deferred []*revoke
	retryAt  replica.Instant
	// window holds their evidence on its way into the log.
	window window
	// begunAt is when the last lot began, and restUntil when the next may if its revokes have drained.
	begunAt, restUntil replica.Instant
	// lonePaidAt is when the debt of the lone revokes is paid off.
	lonePaidAt replica.Instant
}

// goesAlone decides whether a revoke, of which so many were cut together, is a lone one.
func (r *revoker) goesAlone(v *revoke, together int) bool {
	now := r.leader.Now()
	paidAt := max(r.bulk.lonePaidAt, now) + loneDebt
	isOfMany := together > r.pacing.LoneRoots || r.cuts.uncut[v.root] != nil
	if isOfMany || paidAt > now+time.Duration(loneBurst*r.pacing.LoneRoots)*loneDebt {
		return v.stop != nil
	}
	r.bulk.lonePaidAt = paidAt
	return true
}

// beginInBulk is wantLeaves for a revoke in bulk that this leader has cut.
func (r *revoker) beginInBulk(v *revoke) {
	v.pace = held
	for _, partition := range v.partitions {
		l := r.links.to(partition)
		l.feed.urgent = l.feed.length()
		l.held = append(l.held, wantedLeaf{v, l.feed.length()})
	}
}

func (r *revoker) queueForLot(v *revoke) {
	b := &r.bulk
	if v.pace = queued; !v.state.acknowledged() && !v.drainedEverywhere() {
		b.needed = append(b.needed, v)
		return
	}
	if b.drained = append(b.drained, v); len(b.drained) == 1 {
		b.drainedSince = r.leader.Now()
	}
}

// takeOutOfBulk makes a lone revoke of one whose evidence somebody asks for by itself, and reports whether it did.
func (r *revoker) takeOutOfBulk(root ident.Root) bool {
	v := r.revokes[root]
	if v == nil || v.pace != held && v.pace != queued {
		return false
	}
	v.pace = lone
	r.wantLeaves(v)
	return true
}

// startLot begins the next lot if there is room for it, and returns when to look again.
func (r *revoker) startLot(now replica.Instant) replica.Instant {
	b, wake := &r.bulk, replica.Never
	if len(b.deferred) > 0 && now >= b.retryAt {
		for _, v := range b.deferred {
			if v.pace == queued && v.state != final {
				r.queueForLot(v)
			}
		}
		b.deferred = nil
	}
	if len(b.needed)+len(b.drained) > 0 {
		if wake = r.nextLotDue(); wake <= now {
			r.fillLot(now)
			wake = now // The links' next step fetches it.
		}
	}
	if len(b.deferred) > 0 {
		wake = min(wake, b.retryAt)
	}
	return wake
}

// nextLotDue waits until the last lot has been asked for everywhere, and no evidence waits for the log or the store.
func (r *revoker) nextLotDue() (due replica.Instant) {
	if len(r.bulk.window.waiting) > 0 {
		return replica.Never
	}
	if len(r.bulk.needed) == 0 {
		due = r.drainedYieldUntil()
	}
	if r.leader.StoreIsBehind() {
		due = max(due, r.bulk.begunAt+maxLotGap)
	}
	for _, l := range r.links.all {
		if len(l.bulk.wanted) > 0 {
			due = max(due, min(l.answerDueAt, r.bulk.begunAt+maxLotGap))
		}
	}
	return due
}

func (r *revoker) drainedYieldUntil() replica.Instant {
	if r.cuts.idle() {
		return r.bulk.restUntil
	}
	return max(r.bulk.restUntil, r.bulk.drainedSince+maxYield)
}

func (r *revoker) crowding() float64 {
	if r.config.Crowding == nil {
		return 0
	}
	return min(r.config.Crowding(), maxCrowding)
}

func (r *revoker) fillLot(now replica.Instant) {
	b, size := &r.bulk, 0
	for roots := 0; roots < leavesPerFetch && size < r.pacing.LotBytes; {
		queue := &b.needed
		if len(*queue) == 0 {
			if queue = &b.drained; len(*queue) == 0 || now < r.drainedYieldUntil() {
				break
			}
		}
		v := (*queue)[0]
		(*queue)[0], *queue = nil, (*queue)[1:]
		switch {
		case v.pace != queued || v.state == final:
		case r.waitsForSilentPartition(v, now):
			if b.deferred = append(b.deferred, v); len(b.deferred) == 1 {
				b.retryAt = now + recheckEvery
			}
		default:
			v.pace = fetched
			for _, partition := range v.partitions {
				r.links.to(partition).wantInBulk(v)
			}
			roots, size = roots+1, size+len(v.partitions)*(emptyLeafBytes+v.carriers/2)
		}
	}
	crowding := r.crowding()
	if len(r.cuts.waiting) > 0 || r.leader.LowOnDisk() { // A member may be short of memory.
		crowding = maxCrowding
	}
	if size > 0 {
		b.begunAt, b.restUntil = now, now+time.Duration(float64(size)*crowding*crowding*crowding)*restPerByte
	}
}

// waitsForSilentPartition reports that the other partitions' leaves would only take memory: they could not make the
// revoke final, acknowledge it, or release a carrier that another revoke waits for.
func (r *revoker) waitsForSilentPartition(v *revoke, now replica.Instant) bool {
	return slices.ContainsFunc(v.partitions, func(partition uint32) bool {
		l := r.links.to(partition)
		needsIt := v.state.acknowledged() || len(v.shared) == 0 && !v.fenced(partition)
		return needsIt && l.owesLeaves() && l.isSilent(now)
	})
}

// isSilent reports a partition that has long been called, and has answered nothing.
func (l *link) isSilent(now replica.Instant) bool { return now >= l.answerDueAt }

func (l *link) owesLeaves() bool { return len(l.bulk.wanted)+l.bulk.fetches > 0 }

func (l *link) wantInBulk(v *revoke) {
	if !v.lacksLeaf(l.partition) {
		return
	}
	fenced := l.applied
	if !v.fenced(l.partition) {
		fenced, l.feed.urgent = l.feed.length(), l.feed.length()
	}
	l.bulk.wanted = append(l.bulk.wanted, wantedLeaf{v, fenced})
}

// recheckUnconfirmed keeps track of the fences in bulk that can no longer be confirmed with a delivery, as when a
// permit was open or a reply was lost. In the first case the partition sends the leaf by itself.
func (r *links) recheckUnconfirmed(l *link) {
	answered := l.applied
	for _, d := range l.deliveries {
		answered = min(answered, d.offset)
	}
	for ; len(l.held) > 0 && l.held[0].fenced <= answered; l.held[0], l.held = (wantedLeaf{}), l.held[1:] {
		if w := l.held[0]; !w.revoke.confirmedAt(l.partition) {
			r.recheckLater(l, w)
		}
	}
}

// wantAgain asks for a leaf that has not come, or was open. If a held revoke has no leaf from one partition,
// it probably has none from the others, and so may be one of thousands.
func (r *links) wantAgain(l *link, w wantedLeaf) {
	switch v := w.revoke; {
	case !v.lacksLeaf(l.partition):
	case v.pace == lone:
		l.lone.wanted = append(l.lone.wanted, w)
	case v.pace == fetched || v.leaf(l.partition) != nil:
		l.bulk.wanted = append(l.bulk.wanted, w)
	case v.pace == held:
		r.revoker.queueForLot(v)
	}
}
