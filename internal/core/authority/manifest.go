package authority

import (
	"bytes"
	"fmt"
	"hash/maphash"
	"math/bits"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

// scope is a set of services, by their positions in a root's sorted list.
type scope uint64

// scopeOf returns the scope of the services, or the first one that the root lacks.
func scopeOf(services, ofRoot []string) (s scope, lacking string) {
	if slices.Equal(services, ofRoot) {
		return 1<<len(ofRoot) - 1, ""
	}
	for _, service := range services {
		at, found := slices.BinarySearch(ofRoot, service)
		if !found {
			return 0, service
		}
		s |= 1 << at
	}
	return s, ""
}

// names appends the scope's services, sorted. The result may be the root's own list.
func (s scope) names(to, ofRoot []string) []string {
	if to == nil && bits.OnesCount64(uint64(s)) == len(ofRoot) {
		return slices.Clip(ofRoot)
	}
	for ; s != 0; s &= s - 1 {
		to = append(to, ofRoot[bits.TrailingZeros64(uint64(s))])
	}
	return to
}

// entry is one carrier that was born under a root. It is stored as its parent's
// ordinal, its parent's birth root if that is another, its name, kind and scope.
// The first three are its identity, which is unique in the manifest.
type entry struct {
	encoded, identity []byte

	parentOrdinal uint32
	parentBirth   []byte
	name          []byte
	kind          uint8
	scope         scope
}

func appendEntry(b []byte, root ident.Root, parent ident.Carrier, spec *apiv1.CarrierSpec, s scope) []byte {
	return certificate.AppendBorn(b, root, parent, spec.Name, spec.Kind, uint64(s))
}

// nextEntry reads the first entry of data.
func nextEntry(data []byte) (e entry, rest []byte) {
	in := codec.Reader{Rest: data}
	e.parentOrdinal, e.parentBirth, e.name = uint32(in.Uvarint()), in.Bytes(), in.Bytes()
	e.identity = data[:len(data)-len(in.Rest)]
	e.kind, e.scope = in.Byte(), scope(in.Uvarint())
	if in.Failed || int(e.kind) >= len(limits.Kinds) {
		panic(fmt.Sprintf("authority: malformed manifest entry %.64x", data))
	}
	e.encoded = data[:len(data)-len(in.Rest)]
	return e, in.Rest
}

func (e entry) parent(root ident.Root) ident.Carrier {
	if len(e.parentBirth) > 0 {
		root = ident.Root(e.parentBirth)
	}
	return ident.Carrier{Birth: root, Ordinal: e.parentOrdinal}
}

func (e entry) spec(ofRoot []string) *apiv1.CarrierSpec {
	return &apiv1.CarrierSpec{Name: string(e.name), Kind: limits.Kinds[e.kind], Services: e.scope.names(nil, ofRoot)}
}

// manifest holds the carriers that were born under one root, in order. Millions
// of them live in memory, so it has no pointer for any of them.
type manifest struct {
	// root and record are set for an open manifest.
	root   ident.Root
	record *pb.RootRecord
	// data only grows, so a slice of it is a snapshot.
	data    []byte
	offsets []uint32
	// index is an open-addressed table of ordinals, by identity. Above each are some bits of the hash,
	// which spare a search the reading of other entries.
	index []uint32
	// reach is the union of the entries' scopes, and lacked that of what they lack.
	reach, lacked scope
	// tallies counts the services of every entry.
	tallies int
	// weight is that of the entries, and of the carriers that the root has adopted.
	weight int
	// adoptedReach is machine.adoptedReach's, or nil until that is asked for.
	adoptedReach []uint32
	// frozen is how much of data has been given to a checkpoint.
	frozen int
}

// identitySeed keeps callers from choosing names that collide. No answer depends on it.
var identitySeed = maphash.MakeSeed()

// ordinalMask has room for more carriers than limits.Evidence lets a manifest have.
const ordinalMask = 1<<20 - 1

func (f *manifest) len() int { return len(f.offsets) }

func (f *manifest) at(ordinal uint32) entry {
	e, _ := nextEntry(f.data[f.offsets[ordinal-1]:])
	return e
}

// scopeAt need not read the entry if all have the same services, as most often they do.
func (f *manifest) scopeAt(ordinal uint32) scope {
	if f.reach == ^f.lacked {
		return f.reach
	}
	return f.at(ordinal).scope
}

// bucket returns the place in the index that holds the identity, or where it belongs, and the bits for its ordinal.
func (f *manifest) bucket(identity []byte) (b *uint32, tag uint32) {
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
func (f *manifest) find(identity []byte) uint32 {
	if f.len() == 0 {
		return 0
	}
	b, _ := f.bucket(identity)
	return *b & ordinalMask
}

// add appends an entry whose identity is new, and returns its ordinal.
func (f *manifest) add(root ident.Root, e entry) uint32 {
	if 4*f.len() >= 3*len(f.index) {
		f.index = make([]uint32, max(8, 2*len(f.index)))
		for ordinal := uint32(1); int(ordinal) <= f.len(); ordinal++ {
			b, tag := f.bucket(f.at(ordinal).identity)
			*b = tag | ordinal
		}
	}
	bucket, tag := f.bucket(e.identity)
	f.offsets = append(f.offsets, uint32(len(f.data)))
	f.data = append(f.data, e.encoded...)
	f.reach, f.lacked = f.reach|e.scope, f.lacked|^e.scope
	f.tallies += bits.OnesCount64(uint64(e.scope))
	f.weight += e.weight(root)
	*bucket = tag | uint32(f.len())
	return uint32(f.len())
}

func (f *manifest) addAll(root ident.Root, entries []byte) {
	for len(entries) > 0 {
		var e entry
		e, entries = nextEntry(entries)
		f.add(root, e)
	}
}
