package pb

import (
	"cmp"
	"slices"
)

// FindHolding returns the place that the holding of the carrier with that ordinal has, or would have.
func (r *RootRecord) FindHolding(ordinal uint32) (at int, found bool) {
	return slices.BinarySearchFunc(r.Holdings, ordinal, func(h *Holding, ordinal uint32) int {
		return cmp.Compare(h.Ordinal, ordinal)
	})
}

// EditHolding returns the holding of the carrier with that ordinal, which it adds if there is none.
func (r *RootRecord) EditHolding(ordinal uint32) *Holding {
	at, found := r.FindHolding(ordinal)
	if !found {
		r.Holdings = slices.Insert(r.Holdings, at, &Holding{Ordinal: ordinal})
	}
	return r.Holdings[at]
}
