package spawnapi

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/reason"
)

const (
	childrenPerSlab = 32
	// Two bytes of a request can become a hundred in memory before its token has been looked at.
	// So the children's fields are counted first, for a whole batch, with a child itself as fieldsPerChild.
	maxFields, fieldsPerChild = 1 << 21, 8
)

// errFullBatch is not final, since an edge's batch has the spawns of many callers.
var errFullBatch = reason.Overloaded.Errorf("the spawns that came with this one have too many carriers; try again")

// spawnDecoder has the generated code decode into memory that a whole batch shares. By itself that makes eight
// allocations for a spawn, which is most of what a refused one costs. It copies no text.
type spawnDecoder struct {
	children []apiv1.CarrierSpec
	// services is the last child's list, which the next mostly repeats and then shares.
	services, scratch []string
	fields            int
}

func (d *spawnDecoder) request(encoded []byte, request *apiv1.SpawnRequest) error {
	children, others := 0, d.fields
	for len(encoded) > 0 {
		f, rest, err := framing.CutField(encoded)
		if err == nil && (f.Number != rpc.FieldCarriers || f.Type != protowire.BytesType) {
			err = request.UnmarshalVTUnsafe(encoded[:len(encoded)-len(rest)])
		} else if children++; err == nil && children <= limits.CarriersPerSpawn {
			fields, malformed := framing.CountFields(f.Bytes)
			d.fields += fieldsPerChild + fields
			if err := cmp.Or(malformed, limits.Count("fields of carriers", d.fields-others, maxFields)); err != nil {
				return err
			} else if d.fields > maxFields {
				return errFullBatch
			}
			err = d.child(f.Bytes, request)
		}
		if encoded = rest; err != nil {
			return framing.ErrMalformed
		}
	}
	return limits.Count("carriers", children, limits.CarriersPerSpawn)
}

func (d *spawnDecoder) child(encoded []byte, request *apiv1.SpawnRequest) error {
	if len(d.children) == 0 {
		d.children = make([]apiv1.CarrierSpec, childrenPerSlab)
	}
	child := &d.children[0]
	d.children, child.Services = d.children[1:], d.scratch[:0]
	err := child.UnmarshalVTUnsafe(encoded)
	if d.scratch = child.Services; !slices.Equal(d.scratch, d.services) {
		d.services = slices.Clip(slices.Clone(d.scratch))
	}
	child.Services, request.Carriers = d.services, append(request.Carriers, child)
	return err
}
