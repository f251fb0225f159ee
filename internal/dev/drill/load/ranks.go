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

	// filled counts the times that a rank was given to a root.
	filled atomic.Int64
	// occupied is a table of only the taken ranks. It is made when drawing from all ranks keeps missing.
	occupied atomic.Pointer[occupiedRanks]
	// listing has one sender make the table for all. No operator ever waits for it.
	listing sync.Mutex
}

// occupiedRanks has every taken rank for as long as no more are filled. Some may have become vacant.
type occupiedRanks struct {
	ranks   []int
	weights Zipf
	filled  int64
}

// drawsPerTry bounds the cost of missing before a better table is used.
const drawsPerTry = 16

func (r *ranks) init(holders int, skew float64) {
	r.holders, r.weights, r.skew = make([]atomic.Pointer[root], holders), NewZipf(holders, skew), skew
}

// swap gives a rank from one holder to another, either of which may be nil.
func (r *ranks) swap(rank int, from, to *root) bool {
	swapped := r.holders[rank].CompareAndSwap(from, to)
	if to != nil {
		r.filled.Add(1)
	}
	return swapped
}

// draw returns a live root by its weight, or nil if there is none.
func (r *ranks) draw(rng *rand.Rand) *root {
	table := r.occupied.Load()
	if table == nil || table.filled != r.filled.Load() {
		for range drawsPerTry {
			if root := r.holders[r.weights.Draw(rng, len(r.holders))].Load(); root != nil {
				return root
			}
		}
		table = r.listOccupied(table)
	}
	for ; len(table.ranks) > 0; table = r.listOccupied(table) {
		for range drawsPerTry {
			if root := r.holders[table.ranks[table.weights.Draw(rng, len(table.ranks))]].Load(); root != nil {
				return root
			}
		}
	}
	return nil
}

// listOccupied returns a newer table than old.
func (r *ranks) listOccupied(old *occupiedRanks) *occupiedRanks {
	r.listing.Lock()
	defer r.listing.Unlock()
	if table := r.occupied.Load(); table != old {
		return table
	}
	table, total := &occupiedRanks{filled: r.filled.Load()}, 0.0
	for rank := range r.holders {
		if r.holders[rank].Load() != nil {
			total += weight(rank, r.skew)
			table.ranks, table.weights = append(table.ranks, rank), append(table.weights, total)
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
