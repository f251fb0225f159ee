package load

import (
	"runtime"
	"sync"
	"unsafe"

	"github.com/rootfence/rootfence/internal/dev/drill/record"
)

// tokenStore keeps every carrier's token. Twelve million strings would give the
// garbage collector a second of work in each cycle, so they lie in slabs.
type tokenStore struct {
	numbering sync.Mutex
	slots     record.Slab[record.CarrierID, tokenSlot]
	text      record.Slab[uint32, [cellBytes]byte]
}

const cellBytes = 32

type tokenSlot struct {
	cell   uint32
	length uint16
	// depth is the length of the carrier's parent chain, itself included.
	depth uint16
}

// addCarriers adds n carriers to the record, and returns the first.
func (w *tokenStore) addCarriers(r *record.Record, n int) record.CarrierID {
	w.numbering.Lock()
	defer w.numbering.Unlock()
	w.slots.Reserve(n)
	return r.Carriers.Reserve(n)
}

func (w *tokenStore) depth(id record.CarrierID) int {
	if id == record.NoCarrier {
		return 0
	}
	return int(w.slots.At(id).depth)
}

func (w *tokenStore) put(id record.CarrierID, token string) {
	first, cells := w.text.ReserveTogether((len(token) + cellBytes - 1) / cellBytes)
	copy(unsafe.Slice(&cells[0][0], len(token)), token)
	p := w.slots.At(id)
	p.cell, p.length = first, uint16(len(token))
}

func (w *tokenStore) token(id record.CarrierID) string {
	p := w.slots.At(id)
	return unsafe.String(&w.text.At(p.cell)[0], p.length)
}

// fetch returns n carriers' tokens, and brings them into the processor's cache. Each is a chain of
// misses, which the processor overlaps only when one step is taken for many in a row.
func (w *tokenStore) fetch(n int, carrier func(i int) record.CarrierID) []string {
	const cacheLine = 64
	tokens := make([]string, n)
	for i := range tokens {
		if id := carrier(i); id != record.NoCarrier {
			tokens[i] = w.token(id)
		}
	}
	var touched byte
	for _, token := range tokens {
		for at := 0; at < len(token); at += cacheLine {
			touched ^= token[at]
		}
	}
	runtime.KeepAlive(touched) // Or the compiler would drop the reads.
	return tokens
}
