package pb

import (
	"iter"
	"slices"
	"strings"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/codec"
)

// A nil CarrierSet is empty.

func (s *CarrierSet) search(birth ident.Root) (int, bool) {
	return slices.BinarySearchFunc(s.Births, birth, func(b *Siblings, birth ident.Root) int {
		return strings.Compare(codec.View(b.Birth), string(birth))
	})
}

// Has reports whether the carrier is in the set.
func (s *CarrierSet) Has(carrier ident.Carrier) bool { return s != nil && s.has(carrier) }

func (s *CarrierSet) has(carrier ident.Carrier) bool {
	at, found := s.search(carrier.Birth)
	if found {
		_, found = slices.BinarySearch(s.Births[at].Ordinals, carrier.Ordinal)
	}
	return found
}

// All yields the carriers in the order of their keys.
func (s *CarrierSet) All() iter.Seq[ident.Carrier] {
	return func(yield func(ident.Carrier) bool) {
		for _, b := range s.GetBirths() {
			for _, ordinal := range b.Ordinals {
				if !yield(ident.Carrier{Birth: ident.Root(codec.View(b.Birth)), Ordinal: ordinal}) {
					return
				}
			}
		}
	}
}

// With returns a set that also has these carriers.
func (s *CarrierSet) With(carriers ...ident.Carrier) *CarrierSet {
	if len(carriers) == 0 {
		return s
	}
	next := &CarrierSet{Births: slices.Clone(s.GetBirths())}
	var own *Siblings
	for _, carrier := range slices.SortedFunc(slices.Values(carriers), ident.Carrier.Compare) {
		if string(own.GetBirth()) != string(carrier.Birth) {
			own = &Siblings{Birth: []byte(carrier.Birth)}
			if at, found := next.search(carrier.Birth); found {
				own.Ordinals, next.Births[at] = slices.Clone(next.Births[at].Ordinals), own
			} else {
				next.Births = slices.Insert(next.Births, at, own)
			}
		}
		if at, found := slices.BinarySearch(own.Ordinals, carrier.Ordinal); !found {
			own.Ordinals = slices.Insert(own.Ordinals, at, carrier.Ordinal)
		}
	}
	return next
}

// SetOf returns the set of the carriers, which is nil if there are none.
func SetOf(carriers ...ident.Carrier) *CarrierSet { return (*CarrierSet)(nil).With(carriers...) }

// Where returns the set of those of the carriers that are wanted.
func (s *CarrierSet) Where(wanted func(ident.Carrier) bool) *CarrierSet {
	return s.Without(func(c ident.Carrier) bool { return !wanted(c) })
}

// Without returns the set of the other carriers.
func (s *CarrierSet) Without(unwanted func(ident.Carrier) bool) *CarrierSet {
	var births []*Siblings
	for _, b := range s.GetBirths() {
		left := slices.DeleteFunc(slices.Clone(b.Ordinals), func(ordinal uint32) bool {
			return unwanted(ident.Carrier{Birth: ident.Root(codec.View(b.Birth)), Ordinal: ordinal})
		})
		if len(left) > 0 {
			births = append(births, &Siblings{Birth: b.Birth, Ordinals: slices.Clone(left)})
		}
	}
	if births == nil {
		return nil
	}
	return &CarrierSet{Births: births}
}

// Len is the number of carriers in the set.
func (s *CarrierSet) Len() (n int) {
	for _, b := range s.GetBirths() {
		n += len(b.Ordinals)
	}
	return n
}

// Covers reports whether a fence with this subset is about the carrier. A root's fence has none, and covers everyone.
func (s *Subset) Covers(carrier ident.Carrier) bool { return s == nil || s.Carriers.Has(carrier) }
