package store

import (
	"encoding/binary"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"

	"github.com/rootfence/rootfence/internal/wire/codec"
)

// batchWriter gathers a commit's changes in pieces that all stores use again, and then makes one batch with
// room for them all. A batch that grew by itself would take several times its size in new memory.
//
// Changes are gathered by the first byte of their keys. So if each owner writes its keys in order,
// the batch is in order too, and Pebble's sort has little to do.
type batchWriter struct {
	filters *keyFilters
	// earlier has the pieces that must precede all those in byPrefix.
	earlier  []*piece
	byPrefix [256][]*piece
	bytes    int
}

// piece has changes, each a kind and two strings.
type piece struct{ changes []byte }

const gatheredBytes = 64 << 10

var sparePieces = sync.Pool{New: func() any { return &piece{make([]byte, 0, gatheredBytes)} }}

func (w *batchWriter) Set(key, value []byte) {
	w.filters.add(key)
	w.add(pebble.InternalKeyKindSet, key, value)
}

func (w *batchWriter) Delete(key []byte) { w.add(pebble.InternalKeyKindDelete, key, nil) }

// DeleteRange keeps a range over several prefixes in its place among the changes to all of them.
func (w *batchWriter) DeleteRange(from, to []byte) {
	wide := prefixOf(from) != prefixOf(to)
	if wide {
		w.joinPrefixes()
	}
	if w.add(pebble.InternalKeyKindRangeDelete, from, to); wide {
		w.joinPrefixes()
	}
}

func prefixOf(key []byte) byte {
	if len(key) == 0 {
		return 0
	}
	return key[0]
}

func (w *batchWriter) add(kind pebble.InternalKeyKind, key, value []byte) {
	pieces := &w.byPrefix[prefixOf(key)]
	if n := len(*pieces); n == 0 || len((*pieces)[n-1].changes)+changeBytes(key, value) > gatheredBytes {
		*pieces = append(*pieces, sparePieces.Get().(*piece))
	}
	p := (*pieces)[len(*pieces)-1]
	before := len(p.changes)
	p.changes = codec.AppendBytes(codec.AppendBytes(append(p.changes, byte(kind)), key), value)
	w.bytes += len(p.changes) - before
}

func changeBytes(key, value []byte) int { return 1 + 2*binary.MaxVarintLen32 + len(key) + len(value) }

func (w *batchWriter) joinPrefixes() {
	for prefix, pieces := range w.byPrefix {
		w.earlier, w.byPrefix[prefix] = append(w.earlier, pieces...), nil
	}
}

// moveTo takes an empty batch.
func (w *batchWriter) moveTo(batch *pebble.Batch, buffers *batchBuffers) error {
	const slack = 64 // Pebble has a header, and makes room for a change's longest lengths.
	w.joinPrefixes()
	err := batch.SetRepr(append(buffers.take(w.bytes+slack), make([]byte, batchrepr.HeaderLen)...))
	for _, p := range w.earlier {
		for in := (codec.Reader{Rest: p.changes}); len(in.Rest) > 0 && err == nil; {
			switch kind, key, value := pebble.InternalKeyKind(in.Byte()), in.Bytes(), in.Bytes(); kind {
			case pebble.InternalKeyKindSet:
				err = batch.Set(key, value, nil)
			case pebble.InternalKeyKindDelete:
				err = batch.Delete(key, nil)
			default:
				err = batch.DeleteRange(key, value, nil)
			}
		}
		if p.changes = p.changes[:0]; cap(p.changes) == gatheredBytes {
			sparePieces.Put(p)
		}
	}
	return err
}
