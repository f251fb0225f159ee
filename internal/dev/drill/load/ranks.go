package load

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
)

// ranks says which root has which share of live traffic. A vacant rank's share is spread over the rest.
type ranks struct {
	holders []atomic.Pointer[root]
	weights Zipf
	skew    float64

	mu sync.Mutex
	// occupied is a table of only the taken ranks. It is made when drawing from
	// all ranks keeps missing, and dropped when a rank changes hands.
	occupied atomic.Pointer[occupiedRanks]
}

type occupiedRanks struct {
	roots   []*root
	weights Zipf
}

// drawsPerTry bounds the cost of missing before the exact table is used.
const drawsPerTry = 16

func (r *ranks) init(holders int, skew float64) {
	r.holders, r.weights, r.skew = make([]atomic.Pointer[root], holders), NewZipf(holders, skew), skew
}

// swap gives a rank from one holder to another, either of which may be nil.
func (r *ranks) swap(rank int, from, to *root) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.occupied.Store(nil)
	return r.holders[rank].CompareAndSwap(from, to)
}

// draw returns a live root by its weight, or nil if there is none.
func (r *ranks) draw(rng *rand.Rand) *root {
	table := r.occupied.Load()
	if table == nil {
		for range drawsPerTry {
			if root := r.holders[r.weights.Draw(rng, len(r.holders))].Load(); root != nil {
				return root
			}
		}
		table = r.listOccupied()
	}
	if len(table.roots) == 0 {
		return nil
	}
	return table.roots[table.weights.Draw(rng, len(table.roots))]
}

func (r *ranks) listOccupied() *occupiedRanks {
	r.mu.Lock()
	defer r.mu.Unlock()
	table, total := new(occupiedRanks), 0.0
	for rank := range r.holders {
		if root := r.holders[rank].Load(); root != nil {
			total += weight(rank, r.skew)
			table.roots, table.weights = append(table.roots, root), append(table.weights, total)
		}
	}
	r.occupied.Store(table)
	return table
}

// first returns the first root that take accepts, going once round the ranks from the given rank.
func (r *ranks) first(from int, take func(*root) bool) *root {
	for i := range r.holders {
		if root := r.holders[(from+i)%len(r.holders)].Load(); root != nil && take(root) {
			return root
		}
	}
	return nil
}

// any returns a root that take accepts, each about as likely as the next.
func (r *ranks) any(rng *rand.Rand, take func(*root) bool) *root {
	for range 4 * drawsPerTry {
		if root := r.holders[rng.IntN(len(r.holders))].Load(); root != nil && take(root) {
			return root
		}
	}
	return r.first(rng.IntN(len(r.holders)), take)
}
