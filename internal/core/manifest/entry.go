package manifest

import (
	"fmt"
	"math/bits"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/limits"
)

// Scope is a set of services, by their positions in a root's sorted list.
type Scope uint64

// ScopeOf returns the scope of the services, or the first one that the root lacks.
func ScopeOf(services, ofRoot []string) (s Scope, lacking string) {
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

// Names appends the scope's services, sorted. The result may be the root's own list.
func (s Scope) Names(to, ofRoot []string) []string {
	if to == nil && bits.OnesCount64(uint64(s)) == len(ofRoot) {
		return slices.Clip(ofRoot)
	}
	for ; s != 0; s &= s - 1 {
		to = append(to, ofRoot[bits.TrailingZeros64(uint64(s))])
	}
	return to
}

// Entry is one carrier that was born under a root. It is stored as its parent's
// ordinal, its parent's birth root if that is another, its name, kind and scope.
// The first three are its identity, which is unique in the manifest.
type Entry struct {
	Encoded, Identity []byte

	parentOrdinal uint32
	parentBirth   []byte
	Name          []byte
	Kind          uint8
	Scope         Scope
}

// AppendEntry encodes a child of the parent, for the manifest of the root.
func AppendEntry(b []byte, root ident.Root, parent ident.Carrier, spec *apiv1.CarrierSpec, s Scope) []byte {
	return certificate.AppendBorn(b, root, parent, spec.Name, spec.Kind, uint64(s))
}

// NextEntry reads the first entry of data.
func NextEntry(data []byte) (e Entry, rest []byte) {
	in := codec.Reader{Rest: data}
	e.parentOrdinal, e.parentBirth, e.Name = uint32(in.Uvarint()), in.Bytes(), in.Bytes()
	e.Identity = data[:len(data)-len(in.Rest)]
	e.Kind, e.Scope = in.Byte(), Scope(in.Uvarint())
	if in.Failed || int(e.Kind) >= len(limits.Kinds) {
		panic(fmt.Sprintf("manifest: malformed manifest entry %.64x", data))
	}
	e.Encoded = data[:len(data)-len(in.Rest)]
	return e, in.Rest
}

// Parent returns the carrier that spawned an entry of the root.
func (e Entry) Parent(root ident.Root) ident.Carrier {
	if len(e.parentBirth) > 0 {
		root = ident.Root(e.parentBirth)
	}
	return ident.Carrier{Birth: root, Ordinal: e.parentOrdinal}
}

// Spec describes the carrier, given its root's services.
func (e Entry) Spec(ofRoot []string) *apiv1.CarrierSpec {
	return &apiv1.CarrierSpec{Name: string(e.Name), Kind: limits.Kinds[e.Kind], Services: e.Scope.Names(nil, ofRoot)}
}
