package store

import (
	"cmp"
	"slices"
	"sync"
)

// Pebble flushes a batch of minLentBytes from its own buffer, and keeps the buffer of a smaller one for itself.
const minLentBytes = memTableBytes

// batchBuffers has the memory of a volume's batches between commits. Pebble keeps pointing to a store's last batch
// until the next, so a new buffer for each would keep a whole checkpoint of every store in memory for good.
type batchBuffers struct {
	// limit bounds the spare buffers together.
	limit int

	mu sync.Mutex
	// spare ascends by capacity.
	spare [][]byte
	bytes int
}

func byCapacity(buffer []byte, bytes int) int { return cmp.Compare(cap(buffer), bytes) }

// take returns an empty buffer with room for that many bytes.
func (b *batchBuffers) take(bytes int) []byte {
	if bytes < minLentBytes {
		return make([]byte, 0, bytes)
	}
	if spare := b.smallestFor(bytes); spare != nil {
		return spare
	}
	return make([]byte, 0, bytes+bytes/2)
}

// smallestFor drops a spare buffer if all are too small, since the caller will make one in its place.
func (b *batchBuffers) smallestFor(bytes int) (spare []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if at, _ := slices.BinarySearchFunc(b.spare, bytes, byCapacity); at < len(b.spare) {
		return b.remove(at)
	} else if at > 0 {
		b.remove(0)
	}
	return nil
}

func (b *batchBuffers) remove(at int) []byte {
	buffer := b.spare[at]
	b.spare, b.bytes = slices.Delete(b.spare, at, at+1), b.bytes-cap(buffer)
	return buffer[:0]
}

func (b *batchBuffers) give(buffer []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	at, _ := slices.BinarySearchFunc(b.spare, cap(buffer), byCapacity)
	b.spare, b.bytes = slices.Insert(b.spare, at, buffer), b.bytes+cap(buffer)
	for b.bytes > b.limit {
		b.remove(0)
	}
}

// openIterators counts those of one store. One that began before a flush ended may still read the batch's buffer,
// which is therefore given back only when none is open.
type openIterators struct {
	buffers *batchBuffers

	mu      sync.Mutex
	count   int
	flushed []byte
}

func (o *openIterators) add(n int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.count += n; o.count == 0 && o.flushed != nil {
		o.buffers.give(o.flushed)
		o.flushed = nil
	}
}

// noteFlushed takes a batch's bytes.
func (o *openIterators) noteFlushed(batch []byte) {
	if len(batch) >= minLentBytes && cap(batch) <= o.buffers.limit {
		o.mu.Lock()
		o.flushed = batch
		o.mu.Unlock()
		o.add(0)
	}
}
