// Package ordinals numbers the carriers of a manifest from which seals have taken some.
package ordinals

import "slices"

// Sealed is the ordinals from 1 to Through, but for those that are still Listed, which ascend. So its size follows
// the manifest's, and not the number of sealed carriers. The zero value is empty.
//
// A carrier's place is its position among those that are not sealed, from 1.
type Sealed struct {
	Through uint32
	Listed  []uint32
}

// Len is the number of sealed carriers.
func (s Sealed) Len() int { return int(s.Through) - len(s.Listed) }

// Has reports whether the carrier is sealed.
func (s Sealed) Has(ordinal uint32) bool { return ordinal != 0 && s.PlaceOf(ordinal) == 0 }

// PlaceOf returns 0 for a sealed carrier, and for the ordinal 0.
func (s Sealed) PlaceOf(ordinal uint32) uint32 {
	if ordinal > s.Through {
		return ordinal - uint32(s.Len())
	}
	if at, listed := slices.BinarySearch(s.Listed, ordinal); listed {
		return uint32(at + 1)
	}
	return 0
}

// OrdinalAt undoes PlaceOf.
func (s Sealed) OrdinalAt(place uint32) uint32 {
	switch {
	case int(place) > len(s.Listed):
		return place + uint32(s.Len())
	case place == 0:
		return 0
	}
	return s.Listed[place-1]
}

// With returns a set that also has these ordinals, which ascend.
func (s Sealed) With(more []uint32) Sealed {
	next := Sealed{s.Through, slices.Clone(s.Listed)}
	for len(more) > 0 && next.Through < more[len(more)-1] {
		next.Through++
		next.Listed = append(next.Listed, next.Through)
	}
	next.Listed = slices.Clone(slices.DeleteFunc(next.Listed, func(ordinal uint32) bool {
		_, sealed := slices.BinarySearch(more, ordinal)
		return sealed
	}))
	return next
}

// IsWellFormed reports that Listed ascends, from above 0 to below Through.
func (s Sealed) IsWellFormed() bool {
	last := uint32(0)
	for _, ordinal := range s.Listed {
		if ordinal <= last || ordinal >= s.Through {
			return false
		}
		last = ordinal
	}
	return true
}
