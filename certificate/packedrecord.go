package certificate

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"unicode/utf8"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/codec"
	"github.com/rootfence/rootfence/internal/wire/limits"
)

// maxPackedCarriers is as many as MaxSize would hold if they were spelled out. It bounds a verifier's memory.
const maxPackedCarriers = MaxSize / 128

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
func (r *ManifestRecord) entries(root ident.Root, services []string) ([]Entry, error) {
	if r == nil {
		return nil, errors.New("it has no manifest")
	}
	entries, err := unpackBorn(r.Born, root, services)
	if err != nil {
		return nil, err
	}
	for _, ordinal := range r.Shared {
		if ordinal == 0 || uint64(ordinal) > uint64(len(entries)) {
			return nil, fmt.Errorf("carrier %d is called shared, and is not in the manifest", ordinal)
		}
		entries[ordinal-1].Shared = true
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
	scopes := map[uint64][]string{}
	for in := (codec.Reader{Rest: born}); len(in.Rest) > 0; {
		parent, birth, name, kind, scope := in.Uvarint(), in.Bytes(), in.Bytes(), in.Byte(), in.Uvarint()
		if in.Failed || parent > math.MaxUint32 || int(kind) >= len(limits.Kinds) || !utf8.Valid(name) {
			return nil, fmt.Errorf("entry %d of the manifest is malformed", len(entries))
		}
		if len(entries) == maxPackedCarriers {
			return nil, fmt.Errorf("the manifest has over %d carriers", maxPackedCarriers)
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
