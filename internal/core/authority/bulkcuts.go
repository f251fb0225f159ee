package authority

import (
	"slices"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica"
)

// A feed is applied in order. So behind a mass revoke's fences would wait those of every other revoke, and the
// partitions' views, which count only once the feed has been applied. The cuts of many roots therefore enter the log
// as fast as the partitions apply their fences, which keeps the feeds short and makes no fence later.
// They never wait for a permit, a release, evidence or a certificate.

const (
	// maxCutWait is the longest that a cut waits for its turn. It is within the API's first timeout.
	maxCutWait = 750 * time.Millisecond
	// A lot waits for its slower partitions twice as long as the first took, but at least leastStraggling, and never
	// for more than maxLotWait. So a slow or silent partition holds up no fence of another.
	leastStraggling, maxLotWait = 10 * time.Millisecond, 2 * time.Second
	// A root weighs a fence for each of its services, and at least fencesPerCut, which take as long as its cut.
	fencesPerCut = 8
)

// bulkCuts has the cuts of many roots take turns.
type bulkCuts struct {
	records
	links *links
	// limit bounds the weight of the lots under way, but for the last.
	limit, underWay int
	waiting, lots   []*cutLot
	// uncut has, for each root whose cut is not applied yet, the first lot that names it.
	uncut map[ident.Root]*cutLot
}

// cutLot is one cut, from its request until its fences are applied.
type cutLot struct {
	roots  [][]byte
	weight int
	submit func(applied func(now replica.Instant))
	// overtaken has the work that goes on once it is cut.
	overtaken []func()
	// until is when it stops waiting: first for its turn, and then for its fences.
	until, cutAt replica.Instant
	// fences has, once it is cut, how far each feed has yet to be applied.
	fences []feedMark
}

type feedMark struct {
	link   *link
	length uint64
}

func (m feedMark) isApplied() bool { return m.link.applied >= m.length }

// add has submit called in the cut's turn. Submit reports when the cut has been applied.
func (b *bulkCuts) add(roots [][]byte, now replica.Instant, submit func(applied func(now replica.Instant))) {
	lot := &cutLot{roots: roots, submit: submit, until: now + maxCutWait}
	b.waiting = append(b.waiting, lot)
	for _, key := range roots {
		lot.weight += max(len(b.peek(viewRoot(key)).Services), fencesPerCut)
		if b.uncut[viewRoot(key)] == nil {
			b.uncut[viewRoot(key)] = lot
		}
	}
}

func (b *bulkCuts) idle() bool { return b.underWay == 0 && len(b.waiting) == 0 }

// step submits the cuts whose turn has come, and returns when it has more to do.
func (b *bulkCuts) step(now replica.Instant) replica.Instant {
	wake := replica.Never
	b.lots = slices.DeleteFunc(b.lots, func(lot *cutLot) bool {
		lot.fences = slices.DeleteFunc(lot.fences, func(m feedMark) bool { return m.link.isSilent(now) })
		before := len(lot.fences)
		if lot.fences = slices.DeleteFunc(lot.fences, feedMark.isApplied); len(lot.fences) < before {
			lot.until = min(lot.until, now+max(2*(now-lot.cutAt), leastStraggling))
		}
		if len(lot.fences) > 0 && now < lot.until {
			wake = min(wake, lot.until)
			return false
		}
		b.underWay -= lot.weight
		return true
	})
	for len(b.waiting) > 0 {
		lot := b.waiting[0]
		if b.underWay >= b.limit && now < lot.until {
			return min(wake, lot.until)
		}
		b.waiting[0], b.waiting, b.underWay = nil, b.waiting[1:], b.underWay+lot.weight
		lot.submit(func(now replica.Instant) { b.awaitFences(lot, now) })
	}
	return wake
}

func (b *bulkCuts) awaitFences(lot *cutLot, now replica.Instant) {
	for _, key := range lot.roots {
		delete(b.uncut, viewRoot(key))
	}
	if len(b.uncut) == 0 {
		b.uncut = map[ident.Root]*cutLot{} // A map never shrinks.
	}
	for _, resume := range lot.overtaken {
		resume()
	}
	for _, l := range b.links.all {
		if mark := (feedMark{l, l.feed.urgent}); !mark.isApplied() {
			lot.fences = append(lot.fences, mark)
		}
	}
	lot.cutAt, lot.until, b.lots = now, now+maxLotWait, append(b.lots, lot)
}
