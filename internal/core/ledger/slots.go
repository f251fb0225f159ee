package ledger

import (
	"iter"
	"math/bits"
)

// slots is an open-addressed table of values that are not zero, under keys that are already uniform. A slot has
// a value and as many low bits of its key as fit beside it, so a lookup may also meet the values of other keys.
// Unlike a Go map it can say where a key lives, so that Warm can fetch that memory early.
type slots struct {
	table     []uint64
	used      uint32
	valueBits uint8
}

func newSlots(expected int, valueBits uint8) slots {
	return slots{table: make([]uint64, 1<<bits.Len(uint(expected+expected/3+7))), valueBits: valueBits}
}

// start returns the position at which a search begins for the key of a slot.
func (s *slots) start(slot uint64) uint64 { return slot >> s.valueBits & uint64(len(s.table)-1) }

func (s *slots) home(key uint64) uint64 { return s.table[s.start(key<<s.valueBits)] }

// candidates yields at least the values that were added under the key.
func (s *slots) candidates(key uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		key, mask := key<<s.valueBits, uint64(len(s.table)-1)
		for i := s.start(key); s.table[i] != 0; i = (i + 1) & mask {
			if value := s.table[i] ^ key; value>>s.valueBits == 0 && !yield(value) {
				return
			}
		}
	}
}

func (s *slots) add(key, value uint64) {
	if s.used++; 4*int(s.used) > 3*len(s.table) {
		full := s.table
		s.table = make([]uint64, 2*len(full))
		for _, slot := range full {
			if slot != 0 {
				s.insert(slot)
			}
		}
	}
	s.insert(key<<s.valueBits | value)
}

func (s *slots) insert(slot uint64) {
	i := s.start(slot)
	for s.table[i] != 0 {
		i = (i + 1) & uint64(len(s.table)-1)
	}
	s.table[i] = slot
}

// remove frees a slot that is present, and closes the gap that would hide later keys.
func (s *slots) remove(key, value uint64) {
	slot, mask := key<<s.valueBits|value, uint64(len(s.table)-1)
	gap := s.start(slot)
	for s.table[gap] != slot {
		gap = (gap + 1) & mask
	}
	for i := (gap + 1) & mask; s.table[i] != 0; i = (i + 1) & mask {
		if (i-s.start(s.table[i]))&mask >= (i-gap)&mask {
			s.table[gap], gap = s.table[i], i
		}
	}
	s.table[gap] = 0
	s.used--
}

// splitSlots has places by fingerprint, in several tables. Growing one large
// table would keep a partition from its work for milliseconds.
type splitSlots [1 << splitBits]slots

const splitBits = 5

func newSplitSlots(expected int) *splitSlots {
	s := new(splitSlots)
	for i := range s {
		s[i] = newSlots(expected/len(s), placeBits)
	}
	return s
}

// of goes by the high bits, since a table goes by the low ones.
func (s *splitSlots) of(f fingerprint) *slots { return &s[f>>(fingerprintBits-splitBits)] }
