package ledger

import "math/bits"

// slots is an open-addressed table whose keys are already uniform. Unlike a Go
// map it can say where a key lives, so that Warm can fetch that memory early.
// The zero V marks a free slot.
type slots[V comparable] struct {
	table []slot[V]
	used  int
}

type slot[V comparable] struct {
	key   uint64
	value V
}

func newSlots[V comparable](expected int) slots[V] {
	return slots[V]{table: make([]slot[V], 1<<bits.Len(uint(expected+expected/2+8)))}
}

func (s *slots[V]) home(key uint64) *slot[V] { return &s.table[key&uint64(len(s.table)-1)] }

// position returns the slot that holds the key, or the free one where it belongs.
func (s *slots[V]) position(key uint64) uint64 {
	var free V
	for mask, i := uint64(len(s.table)-1), key; ; i++ {
		if at := &s.table[i&mask]; at.key == key || at.value == free {
			return i & mask
		}
	}
}

func (s *slots[V]) get(key uint64) V { return s.table[s.position(key)].value }

// swap stores a value that is not zero, and returns the one before.
func (s *slots[V]) swap(key uint64, value V) (old V) {
	var free V
	if 4*s.used >= 3*len(s.table) {
		full := s.table
		s.table = make([]slot[V], 2*len(full))
		for _, at := range full {
			if at.value != free {
				s.table[s.position(at.key)] = at
			}
		}
	}
	at := &s.table[s.position(key)]
	old, *at = at.value, (slot[V]{key, value})
	if old == free {
		s.used++
	}
	return old
}

// remove frees a key that is present, and closes the gap that would hide later keys.
func (s *slots[V]) remove(key uint64) {
	var free V
	mask, gap := uint64(len(s.table)-1), s.position(key)
	for i := (gap + 1) & mask; s.table[i].value != free; i = (i + 1) & mask {
		if (i-s.table[i].key)&mask >= (i-gap)&mask {
			s.table[gap], gap = s.table[i], i
		}
	}
	s.table[gap] = slot[V]{}
	s.used--
}

// splitSlots is slots for fingerprints, in many small tables. Growing one large
// table would keep a partition from its work for tens of milliseconds.
type splitSlots [256]slots[place]

func newSplitSlots(expected int) *splitSlots {
	s := new(splitSlots)
	for i := range s {
		s[i] = newSlots[place](expected / len(s))
	}
	return s
}

// of goes by the high bits, since a table goes by the low ones.
func (s *splitSlots) of(f fingerprint) *slots[place] { return &s[byte(f>>(fingerprintBits-8))] }
