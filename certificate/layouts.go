package certificate

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/rootfence/rootfence/ident"
)

const layoutsDomain = "rootfence layouts v1\n"

// Layouts says where a manifest's carriers act at services that have grown, by the id of their birth root.
type Layouts map[string]ident.Layouts

// Bind returns the digest that fences and leaves name for a manifest with these layouts. Without it, the empty leaf
// of a partition that a carrier never reached could stand in for the leaf of its own.
func (l Layouts) Bind(manifest [32]byte) [32]byte {
	if len(l) == 0 {
		return manifest
	}
	b := append([]byte(layoutsDomain), manifest[:]...)
	for _, root := range slices.Sorted(maps.Keys(l)) {
		for _, service := range slices.Sorted(maps.Keys(l[root])) {
			b = binary.BigEndian.AppendUint32(appendField(appendField(b, root), service), l[root][service])
		}
	}
	return sha256.Sum256(b)
}

// check refuses a second spelling of the same layouts.
func (l Layouts) check() error {
	for _, root := range slices.Sorted(maps.Keys(l)) {
		if len(l[root]) == 0 || slices.Contains(slices.Collect(maps.Values(l[root])), 0) {
			return fmt.Errorf("the layouts of root %.160q are empty, or name layout 0", root)
		}
	}
	return nil
}

// of returns the layout in which the carrier acts at the service.
func (l Layouts) of(carrier ident.Carrier, service string) uint32 {
	return l[carrier.Birth.Name()][service]
}
