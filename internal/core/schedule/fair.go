package schedule

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/share"
)

const (
	// quantum is the cost that a root earns in each turn.
	quantum = 4 << 10
	// A root with more than heavyCost waiting is heavy. Equal shares alone would let it fill every entry, and
	// everyone waits while a full entry is replicated and applied. So each heavy root is held to heavyRate,
	// in cost for each millisecond, unless the heavy ones together then get less than the others do.
	heavyCost = 64 << 10
	heavyRate = 24 << 10
	// A root that has had the queue to itself for aloneAfter is not held back.
	aloneAfter = time.Second
	// unsortedCost is how much may wait before roots are told apart.
	unsortedCost = 4 * heavyCost
	// Items above largeCost have an allowance of their own in each entry, beside the small ones.
	// Otherwise a few roots that each have one ready would fill several entries in a row.
	largeCost      = 64 << 10
	largeAllowance = entryCost / 4
	// minLimit leaves room for the largest item.
	minLimit      = 4 * entryCost
	sweepInterval = MaxWait / 10
)

// fairQueue serves roots by deficit round robin. While little waits there is
// nothing to share out, and it keeps no account of roots.
type fairQueue[T any] struct {
	len, cost int
	// surplus is the part of cost by which backlogs exceed heavyCost.
	surplus int
	// limit is set once a root that is not heavy has had work shed, to what was then left. The group as a whole is
	// overloaded, and a root's own limit would not last. It holds until the queue is next empty.
	limit int
	// Either unsorted or backlogs has every item.
	unsorted fifo[T]
	backlogs map[ident.Root]*backlog[T]
	// turns has the backlogs in the order in which they will be served.
	turns            []*backlog[T]
	sweepAt, takenAt time.Duration
	// lastRoot is the root of the last item. It has the queue to itself from aloneAt.
	lastRoot []byte
	aloneAt  time.Duration
}

// backlog is one root's items. It exists only while it has any.
type backlog[T any] struct {
	fifo[T]
	root   ident.Root
	credit int
	// earned is the credit that it has been given for the entry that is being filled.
	earned int
	// limit is set once an item has been shed, to what was then left. So the rest of
	// a root's excess is refused at once, and not after it has waited in vain.
	limit int
}

func (q *fairQueue[T]) add(it item[T]) bool {
	q.noteRoot(it.root, it.arrived)
	if q.len == 0 {
		q.limit = 0
	}
	if len(q.turns) == 0 && q.cost+it.cost <= unsortedCost {
		q.unsorted.push(it)
	} else {
		for q.unsorted.len() > 0 {
			earlier := q.unsorted.pop()
			q.push(q.backlogOf(earlier.root), earlier)
		}
		b := q.backlogs[it.root]
		if !q.hasRoom(b, it.cost) {
			return false
		}
		if b == nil {
			b = q.backlogOf(it.root)
		}
		q.push(b, it)
	}
	q.len, q.cost = q.len+1, q.cost+it.cost
	return true
}

func (q *fairQueue[T]) hasRoom(b *backlog[T], cost int) bool {
	limit := cmp.Or(q.limit, maxWaitingCost)
	if b == nil {
		return share.Fits(cost, 0, q.cost, limit)
	}
	return share.Fits(cost, b.cost, q.cost, limit) && (b.limit == 0 || b.cost+cost <= b.limit)
}

func (q *fairQueue[T]) backlogOf(root ident.Root) *backlog[T] {
	b := q.backlogs[root]
	if b == nil {
		if q.backlogs == nil {
			q.backlogs = map[ident.Root]*backlog[T]{}
		}
		// The root may point into a request, which a lasting backlog must not keep in memory.
		b = &backlog[T]{root: ident.Root(strings.Clone(string(root)))}
		q.backlogs[b.root], q.turns = b, append(q.turns, b)
	}
	return b
}

func (q *fairQueue[T]) push(b *backlog[T], it item[T]) {
	b.push(it)
	q.surplus += min(it.cost, max(b.cost-heavyCost, 0))
}

func (q *fairQueue[T]) pop(from *fifo[T]) item[T] {
	if from != &q.unsorted {
		q.surplus -= min(from.head().cost, max(from.cost-heavyCost, 0))
	}
	it := from.pop()
	q.len, q.cost = q.len-1, q.cost-it.cost
	return it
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
	return q.cost - q.surplus
}

// allowance returns the most that one root may earn for an entry that is made now.
func (q *fairQueue[T]) allowance(now time.Duration) int {
	heavy, othersCost := 0, 0
	for _, b := range q.turns {
		if b.cost > heavyCost {
			heavy++
		} else {
			othersCost += b.cost
		}
	}
	if heavy == 0 || now >= q.aloneAt {
		return math.MaxInt
	}
	return max(int(heavyRate*min(now-q.takenAt, MaxWait)/time.Millisecond), othersCost/heavy)
}

// take appends items that cost at most about room in all, and perhaps some large ones.
func (q *fairQueue[T]) take(work []T, room int, now time.Duration) []T {
	for q.unsorted.len() > 0 {
		work = append(work, q.pop(&q.unsorted).work)
	}
	largeRoom, allowance := largeAllowance, q.allowance(now)
	q.takenAt = now
	// postponed backlogs have earned a large item, for which this entry has no more room.
	// Spent ones have earned their allowance.
	var postponed, spent []*backlog[T]
	for room > 0 && len(q.turns) > 0 {
		b := q.turns[0]
		q.turns[0], q.turns = nil, q.turns[1:]
		if b.credit < b.head().cost {
			b.credit, b.earned = b.credit+quantum, b.earned+quantum
		}
		for b.len() > 0 && b.head().cost <= b.credit && (b.head().cost <= largeCost || largeRoom > 0) {
			it := q.pop(&b.fifo)
			work, b.credit = append(work, it.work), b.credit-it.cost
			if it.cost > largeCost {
				largeRoom -= it.cost
			} else {
				room -= it.cost
			}
		}
		switch {
		case b.len() == 0:
			delete(q.backlogs, b.root)
		case b.head().cost <= b.credit:
			postponed = append(postponed, b)
		case b.earned >= allowance && b.cost > heavyCost && len(work) > 0:
			spent = append(spent, b)
		default:
			q.turns = append(q.turns, b)
		}
	}
	q.turns = append(slices.Insert(q.turns, 0, postponed...), spent...)
	for _, b := range q.turns {
		b.earned = 0
	}
	return work
}

func (q *fairQueue[T]) nextSweep() time.Duration {
	if q.len == 0 {
		return never
	}
	return q.sweepAt
}

// removeLate returns the work that has waited too long. It looks only now and then, since it visits every root.
func (q *fairQueue[T]) removeLate(now time.Duration) (late []T) {
	if now < q.sweepAt {
		return nil
	}
	q.sweepAt = now + sweepInterval
	sweep := func(f *fifo[T]) {
		for f.len() > 0 && now-f.head().arrived > MaxWait {
			late = append(late, q.pop(f).work)
		}
	}
	sweep(&q.unsorted)
	overloaded := false
	for _, b := range q.turns {
		before := b.cost
		sweep(&b.fifo)
		overloaded = overloaded || b.cost < before && before <= heavyCost
		if b.len() == 0 {
			delete(q.backlogs, b.root)
		} else if b.cost < before {
			b.limit = b.cost
		}
	}
	if overloaded {
		q.limit = max(q.cost, minLimit)
	}
	q.turns = slices.DeleteFunc(q.turns, func(b *backlog[T]) bool { return b.len() == 0 })
	return late
}
