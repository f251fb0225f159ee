package rpcserver

import (
	"errors"
	"slices"
	"sync"
	"unicode/utf8"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/limits"
	"github.com/rootfence/rootfence/internal/wire/rpc"
)

// maxKeptBatch is the size of the largest batch whose memory is used again.
const maxKeptBatch = 2 << 20

// SinkBatch receives a batch into memory that is used again. Its calls, and every string and
// slice in them, are valid only until Release. The Sink API checks the text in each call.
type SinkBatch struct {
	*apiv1.SinkBatch
	room *batchRoom
}

type batchRoom struct {
	batch   apiv1.SinkBatch
	encoded []byte
	calls   []apiv1.SinkCall
	commits []apiv1.CommitRequest
}

var batchRooms = sync.Pool{New: func() any { return new(batchRoom) }}

// Release gives the memory back.
func (b *SinkBatch) Release() {
	if b.room != nil && cap(b.room.encoded) <= maxKeptBatch {
		batchRooms.Put(b.room)
	}
	*b = SinkBatch{}
}

// unmarshal need not wait its turn in the queue for a batch within its limit, since a call has no list.
func (b *SinkBatch) unmarshal(data mem.BufferSlice, queue *decodeQueue) error {
	room := batchRooms.Get().(*batchRoom)
	b.room, b.SinkBatch = room, &room.batch
	room.encoded = slices.Grow(room.encoded[:0], data.Len())[:data.Len()]
	data.CopyTo(room.encoded)
	fields, wellFormed := countFields(room.encoded)
	if !wellFormed || fields > limits.CallsPerBatch+1 {
		return queue.unmarshalBinary(room.encoded, b.SinkBatch)
	}
	room.batch = apiv1.SinkBatch{Calls: room.batch.Calls[:0]}
	room.calls = slices.Grow(room.calls[:0], fields)[:fields]
	room.commits = slices.Grow(room.commits[:0], fields)[:fields]
	for rest := room.encoded; len(rest) > 0; {
		number, kind, size := protowire.ConsumeField(rest)
		take := room.batch.UnmarshalVTUnsafe
		if number == rpc.FieldSinkCalls && kind == protowire.BytesType {
			take = room.addCall
		}
		if err := take(rest[:size]); err != nil {
			return err
		}
		rest = rest[size:]
	}
	if !utf8.ValidString(b.Service) {
		return errors.New("the service's name is not UTF-8")
	}
	return nil
}

func countFields(encoded []byte) (fields int, wellFormed bool) {
	for ; len(encoded) > 0; fields++ {
		_, _, size := protowire.ConsumeField(encoded)
		if size < 0 {
			return 0, false
		}
		encoded = encoded[size:]
	}
	return fields, true
}

// addCall takes a whole field. The generated code allocates only a request that the call does not have yet.
func (room *batchRoom) addCall(field []byte) error {
	_, _, tagSize := protowire.ConsumeTag(field)
	encoded, _ := protowire.ConsumeBytes(field[tagSize:])
	at := len(room.batch.Calls)
	call := &room.calls[at]
	*call, room.batch.Calls = apiv1.SinkCall{}, append(room.batch.Calls, call)
	if hasField(encoded, rpc.FieldCommit) {
		room.commits[at], call.Commit = apiv1.CommitRequest{}, &room.commits[at]
	}
	return call.UnmarshalVTUnsafe(encoded)
}

func hasField(encoded []byte, wanted protowire.Number) bool {
	for len(encoded) > 0 {
		number, _, size := protowire.ConsumeField(encoded)
		if size < 0 || number == wanted {
			return size > 0
		}
		encoded = encoded[size:]
	}
	return false
}
