package load

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"sync"
	"sync/atomic"
)

// ranks says which root has which share of live traffic. A vacant rank's share is spread over the rest.
type ranks struct {
	holders []atomic.Pointer[root]
	skew    float64

	// sums is a binary tree of weights, as bits of floats. Node n has the sum of nodes 2n and 2n+1, and the second
	// half has the ranks' own, with 0 for a vacant one. So no draw costs more as roots come and go.
	sums []atomic.Uint64
	// changing orders the writers. Readers take no lock, and draw again if they meet a change half made.
	changing sync.Mutex
}

func (r *ranks) init(holders int, skew float64) {
	r.holders, r.skew = make([]atomic.Pointer[root], holders), skew
	r.sums = make([]atomic.Uint64, 2<<bits.Len(uint(holders)))
}

func (r *ranks) sum(node int) float64 { return math.Float64frombits(r.sums[node].Load()) }

// swap gives a rank from one holder to another, either of which may be nil.
func (r *ranks) swap(rank int, from, to *root) bool {
	r.changing.Lock()
	defer r.changing.Unlock()
	if !r.holders[rank].CompareAndSwap(from, to) {
		return false
	}
	node, sum := len(r.sums)/2+rank, 0.0
	if to != nil {
		sum = weight(rank, r.skew)
	}
	for ; node > 0; node /= 2 {
		r.sums[node].Store(math.Float64bits(sum))
		sum += r.sum(node ^ 1)
	}
	return true
}

// draw returns a live root by its weight, or nil if there is none.
func (r *ranks) draw(rng *rand.Rand) *root {
	for total := r.sum(1); total > 0; total = r.sum(1) {
		node, point := 1, rng.Float64()*total
		for node < len(r.sums)/2 {
			node *= 2
			if left := r.sum(node); point >= left {
				node, point = node+1, point-left
			}
		}
		if rank := node - len(r.sums)/2; rank < len(r.holders) {
			if root := r.holders[rank].Load(); root != nil {
				return root
			}
		}
	}
	return nil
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
	const tries = 64
	for range tries {
		if root := r.holders[rng.IntN(len(r.holders))].Load(); root != nil && take(root) {
			return root
		}
	}
	return r.first(rng.IntN(len(r.holders)), take)
}
