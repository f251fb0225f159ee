// Package manifest keeps the carriers that were born under each root of a shard.
//
// Invariants:
//   - An ordinal always names the same entry, and a slice of a manifest's data is a snapshot. Entries are only
//     appended, until a seal drops some, which makes new data.
//   - No two entries of a manifest have the same parent and name.
//   - A root's manifest is open, and stays in memory, from its first use until the root is final and a checkpoint has
//     all of its entries. Caches and sketches hold only what the store has, and change no answer.
package manifest

import (
	"bytes"
	"hash/maphash"
	"math/bits"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// Manifest holds the carriers that were born under one root, in order. Millions
// of them live in memory, so it has no pointer for any of them.
type Manifest struct {
	// root and record are set for an open manifest.
	root   ident.Root
	record *pb.RootRecord
	// data only grows, so a slice of it is a snapshot.
	data    []byte
	offsets []uint32
	// sealed turns ordinals into places, which count the entries from 1. Without a seal they are the same.
	sealed *pb.Sealed
	// The shard's leader notes here what its last search for carriers to seal has found. That changes no state.
	// Unsealable counts those that had ended, and had to stay.
	NothingToSeal bool
	Unsealable    int
	// NeededSeals has the seals that were pending when the root last refused a request for want of room. It is a hint.
	NeededSeals []ident.Root
	// index is an open-addressed table of places, by identity. Above each are some bits of the hash,
	// which spare a search the reading of other entries.
	index []uint32
	// reach is the union of the entries' scopes, and lacked that of what they lack.
	reach, lacked Scope
	// tallies counts the services of every entry.
	tallies int
	// weight is that of the entries, and of the carriers that the root has adopted.
	weight int
	// AdoptedReach is where the shard caches the partitions of the adopted carriers. It is nil until then.
	AdoptedReach []uint32
	// steps has the places of the steps, by their parent's ordinal. It is nil while there are none.
	steps map[uint32][]uint32
	// hasSteps also covers those whose parents were born under other roots.
	hasSteps bool
	// frozen is how much of data has been given to a checkpoint.
	frozen int
}

// identitySeed keeps callers from choosing names that collide. No answer depends on it.
var identitySeed = maphash.MakeSeed()

// ordinalMask has room for more carriers than limits.Evidence lets a manifest have.
const ordinalMask = 1<<20 - 1

// Len is the number of entries.
func (f *Manifest) Len() int { return len(f.offsets) }

// Data returns the entries in order. They must not be changed.
func (f *Manifest) Data() []byte { return f.data }

// Reach is the union of the scopes of all carriers, sealed ones too.
func (f *Manifest) Reach() Scope { return f.reach | Scope(f.sealed.GetReach()) }

// Tallies counts the services of every entry.
func (f *Manifest) Tallies() int { return f.tallies }

// Weight is that of the entries, and of the carriers that the root has adopted.
func (f *Manifest) Weight() int { return f.weight }

// Adopt counts the weight of a carrier that the root's record has gained.
func (f *Manifest) Adopt(a *pb.Adoption) { f.weight += AdoptionWeight(a) }

// At returns the entry of a carrier that is not sealed.
func (f *Manifest) At(ordinal uint32) Entry { return f.atPlace(f.sealed.PlaceOf(ordinal)) }

func (f *Manifest) atPlace(place uint32) Entry {
	e, _ := NextEntry(f.data[f.offsets[place-1]:])
	return e
}

// scopeAt need not read the entry if all have the same services, as most often they do.
func (f *Manifest) scopeAt(place uint32) Scope {
	if f.reach == ^f.lacked {
		return f.reach
	}
	return f.atPlace(place).Scope
}

// bucket returns the place in the index that holds the identity, or where it belongs, and the bits for its ordinal.
func (f *Manifest) bucket(identity []byte) (b *uint32, tag uint32) {
	mask, hash := uint64(len(f.index)-1), maphash.Bytes(identitySeed, identity)
	tag = uint32(hash>>32) &^ ordinalMask
	for i := hash; ; i++ {
		b = &f.index[i&mask]
		if *b == 0 || *b&^ordinalMask == tag && bytes.HasPrefix(f.data[f.offsets[*b&ordinalMask-1]:], identity) {
			return b, tag
		}
	}
}

// find returns the ordinal of the entry with that identity, or 0.
func (f *Manifest) find(identity []byte) uint32 {
	if f.Len() == 0 {
		return 0
	}
	b, _ := f.bucket(identity)
	return f.sealed.OrdinalAt(*b & ordinalMask)
}

// add appends an entry whose identity is new, and returns its ordinal.
func (f *Manifest) add(root ident.Root, e Entry) uint32 {
	if 4*f.Len() >= 3*len(f.index) {
		f.index = make([]uint32, max(8, 2*len(f.index)))
		for place := uint32(1); int(place) <= f.Len(); place++ {
			b, tag := f.bucket(f.atPlace(place).Identity)
			*b = tag | place
		}
	}
	bucket, tag := f.bucket(e.Identity)
	f.offsets = append(f.offsets, uint32(len(f.data)))
	f.data = append(f.data, e.Encoded...)
	f.reach, f.lacked = f.reach|e.Scope, f.lacked|^e.Scope
	f.tallies += bits.OnesCount64(uint64(e.Scope))
	f.weight += e.Weight(root)
	*bucket = tag | uint32(f.Len())
	f.noteStep(e)
	return f.sealed.OrdinalAt(uint32(f.Len()))
}

func (f *Manifest) addAll(root ident.Root, entries []byte) {
	for len(entries) > 0 {
		var e Entry
		e, entries = NextEntry(entries)
		f.add(root, e)
	}
}
