package load

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
)

// ranks says which root has which share of live traffic. A vacant rank's share is spread over the rest.
type ranks struct {
	seats   []atomic.Pointer[root]
	weights Zipf
	skew    float64

	mu sync.Mutex
	// occupied is a table of only the taken seats. It is made when drawing from
	// all seats keeps missing, and dropped when a seat changes hands.
	occupied atomic.Pointer[seating]
}

type seating struct {
	roots   []*root
	weights Zipf
}

// drawsPerTry bounds the cost of missing before the exact table is used.
const drawsPerTry = 16

func (r *ranks) init(seats int, skew float64) {
	r.seats, r.weights, r.skew = make([]atomic.Pointer[root], seats), NewZipf(seats, skew), skew
}

// swap gives the root's seat from one holder to another, either of which may be nil.
func (r *ranks) swap(rank int, from, to *root) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.occupied.Store(nil)
	return r.seats[rank].CompareAndSwap(from, to)
}

// draw returns a live root by its weight, or nil if there is none.
func (r *ranks) draw(rng *rand.Rand) *root {
	table := r.occupied.Load()
	if table == nil {
		for range drawsPerTry {
			if root := r.seats[r.weights.Draw(rng, len(r.seats))].Load(); root != nil {
				return root
			}
		}
		table = r.survey()
	}
	if len(table.roots) == 0 {
		return nil
	}
	return table.roots[table.weights.Draw(rng, len(table.roots))]
}

func (r *ranks) survey() *seating {
	r.mu.Lock()
	defer r.mu.Unlock()
	table, total := new(seating), 0.0
	for rank := range r.seats {
		if root := r.seats[rank].Load(); root != nil {
			total += weight(rank, r.skew)
			table.roots, table.weights = append(table.roots, root), append(table.weights, total)
		}
	}
	r.occupied.Store(table)
	return table
}

// first returns the first root that take accepts, going once round the seats from the given rank.
func (r *ranks) first(from int, take func(*root) bool) *root {
	for i := range r.seats {
		if root := r.seats[(from+i)%len(r.seats)].Load(); root != nil && take(root) {
			return root
		}
	}
	return nil
}

// any returns a root that take accepts, each about as likely as the next.
func (r *ranks) any(rng *rand.Rand, take func(*root) bool) *root {
	for range 4 * drawsPerTry {
		if root := r.seats[rng.IntN(len(r.seats))].Load(); root != nil && take(root) {
			return root
		}
	}
	return r.first(rng.IntN(len(r.seats)), take)
}
