package manifest

import (
	"crypto/sha256"
	"iter"
	"slices"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// Numbered yields the entries in a manifest's data, each with its ordinal.
func Numbered(data []byte, sealed *pb.Sealed) iter.Seq2[uint32, Entry] {
	return func(yield func(uint32, Entry) bool) {
		set := sealed.Ordinals()
		for place, rest := uint32(1), data; len(rest) > 0; place++ {
			var e Entry
			if e, rest = NextEntry(rest); !yield(set.OrdinalAt(place), e) {
				return
			}
		}
	}
}

// Drop moves the carriers that a record has just gained as sealed from its open manifest to the names.
func (ms *Store) Drop(root ident.Root, record *pb.RootRecord, names SealedNames) {
	f := ms.open.get(root)
	before := Numbered(f.data, f.sealed)
	*f = Manifest{root: f.root, record: f.record, AdoptedReach: f.AdoptedReach, sealed: record.Sealed}
	for _, a := range record.Adopted {
		f.Adopt(a)
	}
	ms.grown = slices.DeleteFunc(ms.grown, func(p piece) bool { return p.of == f })
	if !slices.Contains(ms.shrunk, root) {
		ms.shrunk = append(ms.shrunk, f.root)
	}
	for ordinal, e := range before {
		if record.Sealed.Ordinals().Has(ordinal) {
			names.add(root, ordinal, e)
		} else {
			ms.Add(root, f, e)
		}
	}
}

// SealedNames finds a sealed carrier by its parent and name, so that a job which is delivered again gets its first
// carrier. It keeps a digest of each name on the disk, and none in memory. It never needs the archive.
type SealedNames struct{ *store.Table[[]byte] }

// OpenSealedNames reads those that the state has under the prefix.
func OpenSealedNames(state store.Reader, prefix byte) SealedNames {
	const cached = 1024 // A spawn looks for its name when it is planned, and again when it is applied.
	return SealedNames{store.NewBytesTable(state, prefix, cached)}
}

func nameKey(root ident.Root, identity []byte) string {
	digest := sha256.Sum256(identity)
	return string(root) + string(digest[:16])
}

func (n SealedNames) add(root ident.Root, ordinal uint32, e Entry) {
	n.Put(nameKey(root, e.Identity), codec.AppendNumbers(nil, uint64(ordinal), uint64(e.Kind), uint64(e.Scope)))
}

// Find returns the ordinal 0 if no sealed carrier has the identity. The entry has only a kind and a scope.
func (n SealedNames) Find(root ident.Root, identity []byte) (ordinal uint32, e Entry) {
	if value := n.Get(nameKey(root, identity)); value != nil {
		in := codec.Reader{Rest: value}
		ordinal, e.Kind, e.Scope = uint32(in.Uvarint()), uint8(in.Uvarint()), Scope(in.Uvarint())
	}
	return ordinal, e
}
