package store

import "unsafe"

// recordIndex is an open-addressed table of records by key. It has many
// parts, since growing one large table would stop a group for tens of milliseconds.
type recordIndex struct {
	parts [256]recordPart
	// bytes is about the memory that it takes, with its records.
	bytes int
}

type recordPart struct {
	slots []recordSlot
	used  int
}

type recordSlot struct {
	// hash has the low bits.
	hash uint32
	// shared says that the record may be read elsewhere too, so that it must not change.
	shared bool
	// record is empty in a free slot.
	record record
	// written numbers the record among all that Values has had to save, from 1.
	written uint64
}

// noRecord is never written.
var noRecord recordSlot

func (x *recordIndex) part(hash uint64) *recordPart { return &x.parts[hash>>56] }

// find returns the key's slot, or a free one.
func (x *recordIndex) find(hash uint64, key string) *recordSlot { return x.part(hash).find(hash, key) }

func (p *recordPart) find(hash uint64, key string) *recordSlot {
	if len(p.slots) == 0 {
		return &noRecord
	}
	for mask, i := uint64(len(p.slots)-1), hash; ; i++ {
		if slot := &p.slots[i&mask]; slot.record == "" || slot.hash == uint32(hash) && slot.record.key() == key {
			return slot
		}
	}
}

// claim returns the key's slot. If that is free, the caller must fill it.
func (x *recordIndex) claim(hash uint64, key string) *recordSlot {
	p := x.part(hash)
	if 4*p.used >= 3*len(p.slots) {
		full := p.slots
		p.slots = make([]recordSlot, max(2*len(full), 4))
		x.bytes += (len(p.slots) - len(full)) * int(unsafe.Sizeof(noRecord))
		for _, slot := range full {
			if slot.record != "" {
				p.reinsert(slot)
			}
		}
	}
	slot := p.find(hash, key)
	if slot.record == "" {
		slot.hash = uint32(hash)
		p.used++
	}
	return slot
}

func (p *recordPart) reinsert(slot recordSlot) {
	mask, i := uint32(len(p.slots)-1), slot.hash
	for p.slots[i&mask].record != "" {
		i++
	}
	p.slots[i&mask] = slot
}

func (x *recordIndex) fill(slot *recordSlot, r record) {
	x.bytes += len(r) - len(slot.record)
	slot.record = r
}

// prefetch reads what finding each hash will read, so that the waits for memory overlap.
func (x *recordIndex) prefetch(hashes []uint64) (noise uint64) {
	home := func(hash uint64) *recordSlot {
		if slots := x.part(hash).slots; len(slots) > 0 {
			return &slots[hash&uint64(len(slots)-1)]
		}
		return &noRecord
	}
	for _, hash := range hashes {
		noise += uint64(home(hash).hash)
	}
	for _, hash := range hashes {
		if r := home(hash).record; r != "" {
			noise += uint64(r[0] + r[len(r)-1])
		}
	}
	return noise
}
