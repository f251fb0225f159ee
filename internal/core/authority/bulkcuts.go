package authority

import (
	"cmp"
	"slices"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// A feed is applied in order. So behind a mass revoke's fences would wait those of every other revoke, and the
// partitions' views, which count only once the feed has been applied. A large cut therefore enters the log in lots, as
// fast as the partitions apply their fences, which keeps the feeds and the groups' turns short. A lot never waits for
// a permit, a release, evidence or a certificate.

const (
	// maxCutWait is the longest that a lot waits for its turn. It is within the API's first timeout.
	maxCutWait = 750 * time.Millisecond
	// A lot waits for its slower partitions twice as long as the first took, but at least leastStraggling, and never
	// for more than maxLotWait. So a slow or silent partition holds up no fence of another.
	leastStraggling, maxLotWait = 10 * time.Millisecond, 2 * time.Second
	// A root weighs a fence for each of its services, and at least fencesPerCut, which take as long as its cut.
	fencesPerCut = 8
	// Between leastLots and mostLots are under way. There are more while each takes under twice as long as the
	// quickest, plus lotQueueing, and otherwise fewer.
	leastLots, mostLots = 2, 16
	lotQueueing         = 20 * time.Millisecond
)

// bulkCuts has the cuts of many roots take turns.
type bulkCuts struct {
	*loop
	records
	submitter
	links *links
	// lotFences is the weight of a full lot.
	lotFences int
	// underWay is the weight of the lots that have had their turn. It may pass leastLots by about extra.
	underWay, extra int
	// quickest is the least that a lot has taken since there were none.
	quickest time.Duration
	// waiting has the lots before their turn, and fencing those that are cut.
	waiting, fencing []*cutLot
	// uncut has, for each root whose cut is not applied yet, the first lot that names it.
	uncut map[ident.Root]*cutLot
}

// cutLot is a part of a cut, from its request until its fences are applied.
type cutLot struct {
	cut    *pb.Cut
	weight int
	done   func(result)
	// overtaken has the work that goes on once it is cut.
	overtaken []func()
	// until is when it stops waiting: first for its turn, and then for its fences.
	until, submittedAt replica.Instant
	// fences has, once it is cut, how far each feed has yet to be applied.
	fences []feedMark
}

type feedMark struct {
	link   *link
	length uint64
}

func (m feedMark) isApplied() bool { return m.link.applied >= m.length }

func submitCut(r submitter, c *pb.Cut, done func(result)) {
	r.submitNow(&pb.ShardEntry{Command: &pb.ShardEntry_Cut{Cut: c}}, cutCost*len(c.Roots), done)
}

// add takes a cut whose roots all exist, and calls done once all its lots are applied.
func (b *bulkCuts) add(c *pb.Cut, done func(result)) {
	var lot *cutLot
	var whole result
	left, until := 0, b.leader.Now()+maxCutWait
	gather := func(part result) {
		whole.cut, whole.refusal = append(whole.cut, part.cut...), cmp.Or(whole.refusal, part.refusal)
		if left--; left == 0 {
			done(whole)
		}
	}
	for _, key := range c.Roots {
		if lot == nil || lot.weight >= b.lotFences {
			lot = &cutLot{cut: &pb.Cut{Actor: c.Actor, Reason: c.Reason}, done: gather, until: until}
			b.waiting, left = append(b.waiting, lot), left+1
		}
		root := viewRoot(key)
		lot.cut.Roots, lot.weight = append(lot.cut.Roots, key), lot.weight+max(len(b.peek(root).Services), fencesPerCut)
		b.uncut[root] = cmp.Or(b.uncut[root], lot)
	}
}

func (b *bulkCuts) idle() bool { return b.underWay == 0 && len(b.waiting) == 0 }

// step submits the lots whose turn has come, and returns when it has more to do.
func (b *bulkCuts) step(now replica.Instant) replica.Instant {
	wake := replica.Never
	b.fencing = slices.DeleteFunc(b.fencing, func(lot *cutLot) bool {
		if lot.awaitsFences(now) {
			wake = min(wake, lot.until)
			return false
		}
		b.end(lot, now-lot.submittedAt)
		return true
	})
	for len(b.waiting) > 0 {
		lot := b.waiting[0]
		if b.underWay >= leastLots*b.lotFences+b.extra && now < lot.until {
			return min(wake, lot.until)
		}
		b.waiting[0], b.waiting, b.underWay, lot.submittedAt = nil, b.waiting[1:], b.underWay+lot.weight, now
		submitCut(b, lot.cut, func(res result) {
			b.applied(lot)
			lot.done(res)
		})
	}
	return wake
}

func (b *bulkCuts) applied(lot *cutLot) {
	for _, key := range lot.cut.Roots {
		delete(b.uncut, viewRoot(key))
	}
	for _, resume := range lot.overtaken {
		resume()
	}
	for _, l := range b.links.all {
		if mark := (feedMark{l, l.feed.urgent}); !mark.isApplied() {
			lot.fences = append(lot.fences, mark)
		}
	}
	lot.until, b.fencing = b.leader.Now()+maxLotWait, append(b.fencing, lot)
}

func (lot *cutLot) awaitsFences(now replica.Instant) bool {
	lot.fences = slices.DeleteFunc(lot.fences, func(m feedMark) bool { return m.link.isSilent(now) })
	before := len(lot.fences)
	if lot.fences = slices.DeleteFunc(lot.fences, feedMark.isApplied); len(lot.fences) < before {
		lot.until = min(lot.until, now+max(2*(now-lot.submittedAt), leastStraggling))
	}
	return len(lot.fences) > 0 && now < lot.until
}

func (b *bulkCuts) end(lot *cutLot, took time.Duration) {
	b.underWay, b.quickest = b.underWay-lot.weight, min(cmp.Or(b.quickest, took), took)
	switch {
	case b.idle():
		b.extra, b.quickest, b.uncut = 0, 0, map[ident.Root]*cutLot{} // A map never shrinks.
	case took < 2*b.quickest+lotQueueing:
		b.extra = min(b.extra+lot.weight, (mostLots-leastLots)*b.lotFences)
	default:
		b.extra = max(b.extra-lot.weight/2, 0)
	}
}
