package pb

import (
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/ordinals"
)

// Ordinals returns the set. A nil Sealed is empty.
func (s *Sealed) Ordinals() ordinals.Sealed {
	return ordinals.Sealed{Through: s.GetThrough(), Listed: s.GetListed()}
}

// Has reports whether the carrier is sealed.
func (s *Sealed) Has(carrier ident.Carrier) bool {
	return s != nil && string(s.Birth) == string(carrier.Birth) && s.Ordinals().Has(carrier.Ordinal)
}

// Len is the number of sealed carriers.
func (s *Sealed) Len() int { return s.Ordinals().Len() }

// PlaceOf is as in package ordinals.
func (s *Sealed) PlaceOf(ordinal uint32) uint32 { return s.Ordinals().PlaceOf(ordinal) }

// OrdinalAt is as in package ordinals.
func (s *Sealed) OrdinalAt(place uint32) uint32 { return s.Ordinals().OrdinalAt(place) }

// IsSeal reports the stop of carriers that had ended.
func (s *StopRecord) IsSeal() bool { return s != nil && len(s.Carrier) == 0 }

// Named returns the carrier that the stop names. For a seal, that is the root itself.
func (s *StopRecord) Named() ident.Carrier {
	if s.IsSeal() {
		return ident.Carrier{Birth: ident.Root(s.Root)}
	}
	return ident.CarrierFromKey(s.Carrier)
}
