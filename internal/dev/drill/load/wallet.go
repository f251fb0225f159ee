package load

import (
	"sync"
	"unsafe"

	"github.com/rootfence/rootfence/internal/dev/drill/record"
)

// wallet keeps every carrier's token. Twelve million strings would give the
// garbage collector a second of work in each cycle, so they lie in slabs.
type wallet struct {
	numbering sync.Mutex
	pockets   record.Slab[record.CarrierID, pocket]
	text      record.Slab[uint32, [cellBytes]byte]
}

const cellBytes = 32

type pocket struct {
	cell   uint32
	length uint16
	// depth is the length of the carrier's parent chain, itself included.
	depth uint16
}

// enrol adds n carriers to the record, and returns the first.
func (w *wallet) enrol(r *record.Record, n int) record.CarrierID {
	w.numbering.Lock()
	defer w.numbering.Unlock()
	w.pockets.Reserve(n)
	return r.Carriers.Reserve(n)
}

func (w *wallet) depth(id record.CarrierID) int {
	if id == record.NoCarrier {
		return 0
	}
	return int(w.pockets.At(id).depth)
}

func (w *wallet) put(id record.CarrierID, token string) {
	first, cells := w.text.ReserveTogether((len(token) + cellBytes - 1) / cellBytes)
	copy(unsafe.Slice(&cells[0][0], len(token)), token)
	p := w.pockets.At(id)
	p.cell, p.length = first, uint16(len(token))
}

func (w *wallet) token(id record.CarrierID) string {
	p := w.pockets.At(id)
	return unsafe.String(&w.text.At(p.cell)[0], p.length)
}
