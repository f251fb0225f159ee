package certificate

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/ordinals"
)

const (
	packedManifestDomain = "rootfence manifest v2\n"
	// maxRootServices is the number of bits in a scope.
	maxRootServices = 64
)

// PackedManifest is a frozen manifest as its shard stores it, so that a cut hashes it without decoding it.
type PackedManifest struct {
	Root ident.Root
	// Services is the root's own list, sorted.
	Services []string
	// Born has the carriers that were born under the root, by ordinal, each from AppendBorn.
	Born []byte
	// Shared has the ordinals of those of them that are shared, ascending.
	Shared []uint32
	// Adopted yields the other carriers. It may reuse its Entry.
	Adopted iter.Seq[*Entry]
}

// AppendBorn appends one carrier that was born under root. Bit i of scope stands for the root's i-th service.
func AppendBorn(b []byte, root ident.Root, parent ident.Carrier, name, kind string, scope uint64) []byte {
	if parent.Birth == root || parent.Ordinal == 0 {
		parent.Birth = ""
	}
	b = appendField(appendField(binary.AppendUvarint(b, uint64(parent.Ordinal)), parent.Birth), name)
	return binary.AppendUvarint(append(b, byte(slices.Index(limits.Kinds, kind))), scope)
}

// Digest returns the digest that the root's fences and leaves name.
func (m *PackedManifest) Digest() [32]byte {
	hash := sha256.New()
	b := appendField(append(make([]byte, 0, 512), packedManifestDomain...), m.Root)
	b = binary.AppendUvarint(appendServices(b, m.Services), uint64(len(m.Born)))
	hash.Write(b)
	hash.Write(m.Born)
	b = binary.AppendUvarint(b[:0], uint64(len(m.Shared)))
	for _, ordinal := range m.Shared {
		b = binary.AppendUvarint(b, uint64(ordinal))
	}
	hash.Write(b)
	for e := range m.Adopted {
		b = e.appendTo(b[:0], m.Root)
		hash.Write(b)
	}
	return [32]byte(hash.Sum(b[:0]))
}

// pack refuses a manifest that the packed form cannot spell, so that no two have one digest.
func pack(root ident.Root, services []string, manifest []Entry, sealed ordinals.Sealed) (*PackedManifest, error) {
	if len(services) == 0 || len(services) > maxRootServices || !strictlyAscending(services) {
		return nil, errors.New("the root's services are empty, too many, repeated or not sorted")
	}
	m := &PackedManifest{Root: root, Services: services, Born: make([]byte, 0, 16*len(manifest))}
	born, scope := 0, uint64(0)
	for ; born < len(manifest); born++ {
		e := &manifest[born]
		if e.Carrier != (ident.Carrier{Birth: root, Ordinal: sealed.OrdinalAt(uint32(born + 1))}) {
			break
		}
		if born == 0 || !sameServices(e.Services, manifest[born-1].Services) {
			scope = scopeBits(e.Services, services)
		}
		if scope == 0 || !slices.Contains(limits.Kinds, e.Kind) {
			return nil, fmt.Errorf("carrier %q has an unknown kind, or a service that its root lacks", e.Carrier)
		}
		m.Born = AppendBorn(m.Born, root, e.Parent, e.Name, e.Kind, scope)
		if e.Shared {
			m.Shared = append(m.Shared, e.Carrier.Ordinal)
		}
	}
	m.Adopted = pointersTo(manifest[born:])
	return m, nil
}

// scopeBits returns 0 if the root lacks one of the services.
func scopeBits(services, ofRoot []string) (scope uint64) {
	for _, service := range services {
		at, found := slices.BinarySearch(ofRoot, service)
		if !found {
			return 0
		}
		scope |= 1 << at
	}
	return scope
}
