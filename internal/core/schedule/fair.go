package schedule

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/share"
)

const (
	// A root may have commonCost in the common queue. The rest of its work waits in a backlog of its own.
	commonCost = 48 << 10
	// buckets count that cost by slot. A root that shares a full bucket only gets its backlog sooner.
	buckets = 4096
	// quantum is the cost that a backlog earns in each turn.
	quantum = 4 << 10
	// Everyone waits while a full entry is replicated and applied. So the backlogs do not get all the room that
	// is left: each gets backlogRate, in cost for each millisecond, or together as much as the common queue.
	backlogRate = 24 << 10
	// A root that has had the queue to itself for aloneAfter is not held back.
	aloneAfter = time.Second
	// minLimit leaves room for the largest item.
	minLimit      = 4 * entryCost
	sweepInterval = MaxWait / 10
)

// fairQueue serves the roots that have little waiting in order of arrival, and the others by deficit round robin.
type fairQueue[T any] struct {
	cost     int
	common   fifo[T]
	inCommon [buckets]int32
	backlogs map[ident.Root]*backlog[T]
	// turns has the backlogs in the order in which they will be served.
	turns []*backlog[T]

	// limit is set once common work is running late, to what the group serves in a quarter of MaxWait. So an
	// overload is refused at once, and not after it has waited in vain. It holds until that queue is empty.
	limit int
	// served is about the cost that was taken in the last MaxWait.
	served           int
	sweepAt, takenAt time.Duration
	// gaining counts the sweeps in a row that found more common work than sweptCost, although some had been taken.
	gaining, sweptCost int
	// lastRoot is the root of the last item. It has the queue to itself from aloneAt.
	lastRoot []byte
	aloneAt  time.Duration
}

// backlog is one root's excess. It exists only while it has any.
type backlog[T any] struct {
	fifo[T]
	root   ident.Root
	credit int
	// limit is set once an item has been shed, to half of what was then left.
	limit int
}

func (q *fairQueue[T]) add(root ident.Root, it item[T]) bool {
	q.noteRoot(root, it.arrived)
	if q.common.len() == 0 {
		q.limit = 0
	}
	it.bucket = uint16(root.Slot() % buckets)
	inCommon, b, own := &q.inCommon[it.bucket], q.backlogs[root], 0
	if b != nil {
		own = b.cost
	}
	common := b == nil && int(*inCommon)+it.cost <= commonCost
	if common {
		own = int(*inCommon)
	}
	if !share.Fits(it.cost, own, q.cost, cmp.Or(q.limit, maxWaitingCost)) || b.lacksRoom(it.cost) {
		return false
	}
	q.cost += it.cost
	switch {
	case common:
		*inCommon += int32(it.cost)
		q.common.push(it)
	case b != nil:
		b.push(it)
	default:
		// The root may point into a request, which a lasting backlog must not keep in memory.
		b = &backlog[T]{root: ident.Root(strings.Clone(string(root)))}
		q.backlogs[b.root], q.turns = b, append(q.turns, b)
		b.push(it)
	}
	return true
}

func (b *backlog[T]) lacksRoom(cost int) bool {
	return b != nil && b.limit > 0 && b.cost+cost > b.limit
}

// move appends the first item of one of the queues to work.
func (q *fairQueue[T]) move(from *fifo[T], work []T) []T {
	it := from.head()
	if from == &q.common {
		q.inCommon[it.bucket] -= int32(it.cost)
	}
	q.cost -= it.cost
	return from.moveHead(work)
}

func (q *fairQueue[T]) noteRoot(root ident.Root, now time.Duration) {
	if string(root) == string(q.lastRoot) {
		return
	}
	if q.lastRoot != nil {
		q.aloneAt = now + aloneAfter
	}
	q.lastRoot = append(q.lastRoot[:0], root...)
}

// ready returns the cost that counts towards filling an entry.
func (q *fairQueue[T]) ready(now time.Duration) int {
	if now >= q.aloneAt {
		return q.cost
	}
	return q.common.cost
}

// take appends items that cost about room in all, or less.
func (q *fairQueue[T]) take(work []T, room int, now time.Duration) []T {
	before := q.cost
	for forCommon := room - min(q.cost-q.common.cost, room/2); q.common.len() > 0 && before-q.cost < forCommon; {
		work = q.move(&q.common, work)
	}
	allowance := room
	if now < q.aloneAt {
		allowance = max(len(q.turns)*int(backlogRate*min(now-q.takenAt, MaxWait)/time.Millisecond), before-q.cost)
	}
	for len(q.turns) > 0 && (allowance > 0 || len(work) == 0) {
		b := q.turns[0]
		q.turns[0], q.turns = nil, q.turns[1:]
		b.credit, allowance = b.credit+quantum, allowance-quantum
		for b.len() > 0 && b.head().cost <= b.credit && before-q.cost < room {
			b.credit -= b.head().cost
			work = q.move(&b.fifo, work)
		}
		if b.len() > 0 {
			b.credit, q.turns = min(b.credit, b.head().cost), append(q.turns, b)
		} else {
			delete(q.backlogs, b.root)
			allowance += b.credit
		}
	}
	q.takenAt, q.served = now, q.served+before-q.cost
	return work
}

func (q *fairQueue[T]) nextSweep() time.Duration {
	if q.cost == 0 {
		return never
	}
	return q.sweepAt
}

// patience returns how long common work may wait before the group counts as overloaded. A queue that keeps growing
// while it is served will not catch up, as one does after a stall. It is called once in each sweep.
func (q *fairQueue[T]) patience() time.Duration {
	if q.gaining++; q.common.cost <= q.sweptCost || q.takenAt < q.sweepAt-sweepInterval {
		q.gaining = 0
	}
	if q.sweptCost = q.common.cost; q.gaining >= 2 {
		return MaxWait / 5
	}
	return MaxWait * 2 / 5
}

// removeLate returns the work that has waited too long. It looks only now and then, since it visits every backlog.
func (q *fairQueue[T]) removeLate(now time.Duration) (late []T) {
	if now < q.sweepAt {
		return nil
	}
	patience := q.patience()
	q.sweepAt = now + sweepInterval
	q.served -= q.served / int(MaxWait/sweepInterval)
	sweep := func(f *fifo[T]) (shed bool) {
		for ; f.len() > 0 && now-f.head().arrived > MaxWait; shed = true {
			late = q.move(f, late)
		}
		return shed
	}
	if sweep(&q.common) || q.limit > 0 || q.common.len() > 0 && now-q.common.head().arrived > patience {
		q.limit = max(q.served/4, minLimit)
	}
	q.turns = slices.DeleteFunc(q.turns, func(b *backlog[T]) bool {
		if sweep(&b.fifo) {
			b.limit = b.cost / 2
		}
		if b.len() == 0 {
			delete(q.backlogs, b.root)
		}
		return b.len() == 0
	})
	return late
}
