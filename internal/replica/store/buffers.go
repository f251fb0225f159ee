package store

import "sync"

const (
	// Pebble flushes a batch of minLentBytes from its own buffer, and keeps the buffer of a smaller one for itself.
	minLentBytes = memTableBytes
	// A volume keeps up to keptBuffers, none over maxKeptBytes.
	keptBuffers  = 2
	maxKeptBytes = 64 << 20
)

// batchBuffers has the memory of a volume's batches between commits. Pebble keeps pointing to a store's last batch
// until the next, so a new buffer for each would keep a whole checkpoint of every store in memory for good.
type batchBuffers chan []byte

// take returns an empty buffer with room for that many bytes.
func (b batchBuffers) take(bytes int) []byte {
	if bytes < minLentBytes || bytes > maxKeptBytes {
		return make([]byte, 0, bytes)
	}
	select {
	case spare := <-b:
		if cap(spare) >= bytes {
			return spare[:0]
		}
	default:
	}
	return make([]byte, 0, min(bytes+bytes/4, maxKeptBytes))
}

func (b batchBuffers) give(buffer []byte) {
	select {
	case b <- buffer:
	default:
	}
}

// openIterators counts those of one store. One that began before a flush ended may still read the batch's buffer,
// which is therefore given back only when none is open.
type openIterators struct {
	buffers batchBuffers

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
	if len(batch) >= minLentBytes && cap(batch) <= maxKeptBytes {
		o.mu.Lock()
		o.flushed = batch
		o.mu.Unlock()
		o.add(0)
	}
}
