package manifest

import (
	"hash/maphash"
	"math/bits"
	"sort"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// sketch answers nearly every spawn under a final root without its manifest, in about 3 bytes for each carrier.
// A revoked root's carriers go on spawning, and reading a whole manifest for each would hold up the shard.
// It changes no answer.
type sketch struct {
	// scopes has the runs of entries with the same services.
	scopes []scopeRun
	// identities is a Bloom filter, with four bits of one word for each entry.
	identities []uint64
}

type scopeRun struct {
	last  uint32
	scope Scope
}

func newSketch(data []byte, carriers int) *sketch {
	const carriersPerWord = 3
	s := &sketch{identities: make([]uint64, carriers/carriersPerWord+1)}
	for ordinal := uint32(1); len(data) > 0; ordinal++ {
		var e Entry
		e, data = NextEntry(data)
		word, mask := s.locate(e.Identity)
		*word |= mask
		if len(s.scopes) == 0 || s.scopes[len(s.scopes)-1].scope != e.Scope {
			s.scopes = append(s.scopes, scopeRun{scope: e.Scope})
		}
		s.scopes[len(s.scopes)-1].last = ordinal
	}
	return s
}

func (s *sketch) size() int {
	const sketchBytes = 160
	return sketchBytes + 8*len(s.identities) + 16*cap(s.scopes)
}

func (s *sketch) locate(identity []byte) (word *uint64, mask uint64) {
	hash := maphash.Bytes(identitySeed, identity)
	at, _ := bits.Mul64(hash, uint64(len(s.identities)))
	return &s.identities[at], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)
}

// sketchOf returns nil unless the root is final, and its manifest has left the open ones.
func (ms *Store) sketchOf(root ident.Root, record *pb.RootRecord) *sketch {
	if !record.Final || record.HasLeft() || ms.open.get(root) != nil {
		return nil
	}
	s := ms.sketches.get(root)
	if s == nil {
		s = newSketch(ms.Data(root, record), int(record.Carriers)-len(record.Adopted))
		ms.sketches.put(root, s)
	}
	return s
}

// Count returns how many carriers were born under the root, sealed ones too.
func (ms *Store) Count(root ident.Root, record *pb.RootRecord) int {
	if record.Final {
		return int(record.Carriers) - len(record.Adopted) + record.Sealed.Len()
	}
	return ms.Get(root, record).Len() + record.Sealed.Len()
}

// ScopeAt returns the services of the carrier with that ordinal. For a sealed one, it may return more.
func (ms *Store) ScopeAt(root ident.Root, record *pb.RootRecord, ordinal uint32) Scope {
	if record.Sealed.Has(ident.Carrier{Birth: root, Ordinal: ordinal}) {
		return Scope(record.Sealed.Reach)
	}
	place := record.Sealed.PlaceOf(ordinal)
	if s := ms.sketchOf(root, record); s != nil {
		return s.scopes[sort.Search(len(s.scopes), func(i int) bool { return s.scopes[i].last >= place })].scope
	}
	return ms.Get(root, record).scopeAt(place)
}

// Find returns the ordinal of the entry with that identity, or 0.
func (ms *Store) Find(root ident.Root, record *pb.RootRecord, identity []byte) uint32 {
	if s := ms.sketchOf(root, record); s != nil {
		if word, mask := s.locate(identity); *word&mask != mask {
			return 0
		}
	}
	return ms.Get(root, record).find(identity)
}
