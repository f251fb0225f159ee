package certificate

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"unicode/utf8"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/ordinals"
)

// maxPackedTallies bounds the services of all carriers together, and so a verifier's memory.
// The authority counts over 64 bytes for each against limits.Evidence.
const maxPackedTallies = limits.Evidence / 64

// ManifestRecord is a manifest as the packed format spells it. A verifier derives each carrier's finding.
type ManifestRecord struct {
	// Born and Shared are as in PackedManifest.
	Born    []byte          `json:"born"`
	Shared  []uint32        `json:"shared,omitzero"`
	Adopted []AdoptedRecord `json:"adopted,omitzero"`
}

// AdoptedRecord is a carrier that was born under another epoch.
type AdoptedRecord struct {
	ID       string   `json:"id"`
	Name     string   `json:"name"`
	Parent   string   `json:"parent"`
	Kind     string   `json:"kind"`
	Services []string `json:"services"`
}

func (m *PackedManifest) record() *ManifestRecord {
	r := &ManifestRecord{Born: m.Born, Shared: m.Shared}
	for e := range m.Adopted {
		adopted := AdoptedRecord{ID: e.Carrier.String(), Name: e.Name, Kind: e.Kind, Services: e.Services}
		if e.Parent.Ordinal != 0 {
			adopted.Parent = e.Parent.String()
		}
		r.Adopted = append(r.Adopted, adopted)
	}
	return r
}

// entries accepts some spellings that pack would not give. Verify packs the entries again, and refuses those.
func (r *ManifestRecord) entries(root ident.Root, services []string, sealed ordinals.Sealed) ([]Entry, error) {
	if r == nil {
		return nil, errors.New("it has no manifest")
	}
	entries, err := unpackBorn(r.Born, root, services)
	if err != nil {
		return nil, err
	}
	for i := range entries {
		entries[i].Carrier.Ordinal = sealed.OrdinalAt(uint32(i + 1))
	}
	for _, ordinal := range r.Shared {
		place := sealed.PlaceOf(ordinal)
		if place == 0 || uint64(place) > uint64(len(entries)) {
			return nil, fmt.Errorf("carrier %d is called shared, and is not in the manifest", ordinal)
		}
		entries[place-1].Shared = true
	}
	for _, a := range r.Adopted {
		spelled := Carrier{ID: a.ID, Name: a.Name, Parent: a.Parent, Kind: a.Kind}
		e, err := spelled.entry([][]string{a.Services})
		if err != nil {
			return nil, err
		}
		entries = append(entries, e)
	}
	return entries, nil
}

// unpackBorn undoes AppendBorn.
func unpackBorn(born []byte, root ident.Root, services []string) (entries []Entry, _ error) {
	if slices.ContainsFunc(services, func(name string) bool { return len(name) > limits.ServiceName }) {
		return nil, errors.New("a service's name is too long")
	}
	scopes, tallies := map[uint64][]string{}, 0
	for in := (codec.Reader{Rest: born}); len(in.Rest) > 0; {
		parent, birth, name, kind, scope := in.Uvarint(), in.Bytes(), in.Bytes(), in.Byte(), in.Uvarint()
		if in.Failed || parent > math.MaxUint32 || int(kind) >= len(limits.Kinds) || !utf8.Valid(name) {
			return nil, fmt.Errorf("entry %d of the manifest is malformed", len(entries))
		}
		if tallies += max(bits.OnesCount64(scope), 1); tallies > maxPackedTallies {
			return nil, errors.New("its carriers and their services are more than any root can have")
		}
		if scopes[scope] == nil {
			for i, service := range services[:min(len(services), maxRootServices)] {
				if scope>>i&1 == 1 {
					scopes[scope] = append(scopes[scope], service)
				}
			}
		}
		e := Entry{
			Carrier: ident.Carrier{Birth: root, Ordinal: uint32(len(entries) + 1)},
			Name:    string(name), Kind: limits.Kinds[kind], Services: scopes[scope],
		}
		if parent != 0 {
			e.Parent = ident.Carrier{Birth: cmp.Or(ident.Root(birth), root), Ordinal: uint32(parent)}
		}
		entries = append(entries, e)
	}
	return entries, nil
}
