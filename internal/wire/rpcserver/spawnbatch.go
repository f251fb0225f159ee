package rpcserver

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/rpc"
)

// spawnDecoder has the generated code decode into memory that a whole batch shares. By itself that makes eight
// allocations for a spawn, which is most of what a refused one costs. It copies no text.
type spawnDecoder struct {
	calls    []apiv1.SpawnCall
	requests []apiv1.SpawnRequest
	children []apiv1.CarrierSpec
	// services is the last child's list, which the next mostly repeats and then shares.
	services, scratch []string
}

// spawnsPerSlab is the most that one allocation is for.
const spawnsPerSlab = 32

func next[T any](slab *[]T) *T {
	if len(*slab) == 0 {
		*slab = make([]T, spawnsPerSlab)
	}
	first := &(*slab)[0]
	*slab = (*slab)[1:]
	return first
}

func (d *spawnDecoder) batch(encoded []byte, batch *apiv1.SpawnBatch) error {
	return decodeAround(encoded, batch.UnmarshalVTUnsafe, rpc.FieldSpawnCalls, func(encoded []byte) error {
		call := next(&d.calls)
		batch.Calls = append(batch.Calls, call)
		return decodeAround(encoded, call.UnmarshalVTUnsafe, rpc.FieldSpawn, func(encoded []byte) error {
			if call.Request == nil {
				call.Request = next(&d.requests)
			}
			return d.request(encoded, call.Request)
		})
	})
}

func (d *spawnDecoder) request(encoded []byte, request *apiv1.SpawnRequest) error {
	return decodeAround(encoded, request.UnmarshalVTUnsafe, rpc.FieldCarriers, func(encoded []byte) error {
		child := next(&d.children)
		child.Services = d.scratch[:0]
		err := child.UnmarshalVTUnsafe(encoded)
		if d.scratch = child.Services; !slices.Equal(d.scratch, d.services) {
			d.services = slices.Clip(slices.Clone(d.scratch))
		}
		child.Services, request.Carriers = d.services, append(request.Carriers, child)
		return err
	})
}

// decodeAround gives the content of each message in one field to inner, and every other field to others.
func decodeAround(encoded []byte, others func([]byte) error, field protowire.Number, inner func([]byte) error) error {
	for len(encoded) > 0 {
		number, kind, size := protowire.ConsumeField(encoded)
		if size < 0 {
			return protowire.ParseError(size)
		}
		take, content := others, encoded[:size]
		if number == field && kind == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(content)
			content, _ = protowire.ConsumeBytes(content[tagSize:])
			take = inner
		}
		if err := take(content); err != nil {
			return err
		}
		encoded = encoded[size:]
	}
	return nil
}
