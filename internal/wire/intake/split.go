package intake

import (
	"cmp"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/rpc"
)

// Split sets the batch's calls to those of an encoded SinkBatch or SpawnBatch, whose requests it leaves undecoded.
// It sets the service if the batch names one. After an error, no call may be taken.
func (b *Batch) Split(kind framing.Kind, body []byte, from Caller) error {
	callsField, count := rpc.FieldSinkCalls, 0
	if b.Calls = b.Calls[:0]; kind == framing.SpawnBatch {
		callsField = rpc.FieldSpawnCalls
	}
	for len(body) > 0 {
		f, rest, err := framing.CutField(body)
		switch body = rest; {
		case err != nil || f.Number <= callsField && f.Type != protowire.BytesType:
			return framing.ErrMalformed
		case f.Number == callsField:
			call := Call{Ticket: Ticket{Caller: from}}
			if err := call.split(kind, f.Bytes); err != nil {
				return err
			}
			if count++; count <= limits.CallsPerBatch {
				b.Calls = append(b.Calls, call)
			}
		case f.Number == rpc.FieldSinkService && !utf8.Valid(f.Bytes):
			return framing.ErrMalformed
		case f.Number == rpc.FieldSinkService:
			b.Service = cmp.Or(string(f.Bytes), b.Service)
		}
	}
	// Refusing each call would let a small message demand a huge reply.
	return limits.Count("calls in one batch", count, limits.CallsPerBatch)
}

func (c *Call) split(kind framing.Kind, encoded []byte) error {
	lastField, requests := rpc.FieldSettle, 0
	if kind == framing.SpawnBatch {
		lastField = rpc.FieldSpawn
	}
	for len(encoded) > 0 {
		f, rest, err := framing.CutField(encoded)
		switch encoded = rest; {
		case err != nil:
			return err
		case f.Number == rpc.FieldID && f.Type == protowire.VarintType:
			c.ID = f.Value
		case f.Number > lastField:
		case f.Number == rpc.FieldID || f.Type != protowire.BytesType:
			return framing.ErrMalformed
		default:
			c.Op, c.Request, requests = framing.Op(f.Number), f.Bytes, requests+1
		}
	}
	switch {
	case kind == framing.SpawnBatch && requests > 1:
		return framing.ErrMalformed
	case kind == framing.SpawnBatch:
		c.Op = framing.Spawn
	case requests > 1:
		c.Op, c.Request = 0, nil
	}
	return nil
}
