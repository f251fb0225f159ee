package ledger

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync/atomic"
	"unsafe"
)

// tailSet holds the low bits of the fingerprints of a root's tail. It is an open-addressed table, so a lookup
// reads little however long the tail is. Its first word is its length, so that a root needs only a pointer to it.
//
// A checkpoint adds to it while the ledger's goroutine reads it. A tag that comes early costs at most a search.
type tailSet []atomic.Uint32

// tail holds a tailSet, which may be empty.
type tail struct{ first atomic.Pointer[atomic.Uint32] }

func (t *tail) load() tailSet {
	if first := t.first.Load(); first != nil {
		return unsafe.Slice(first, first.Load())
	}
	return nil
}

func (t *tail) store(s tailSet) { t.first.Store(unsafe.SliceData(s)) }

// tag is the low bits, but never 0, which is a free slot.
func (f fingerprint) tag() uint32 { return max(uint32(f), 1) }

func (s tailSet) size() int64 { return tagBytes * int64(len(s)) }

func (s tailSet) slots() []atomic.Uint32 { return s[min(1, len(s)):] }

func (s tailSet) home(tag uint32) int { return 1 + int(uint64(tag)*uint64(len(s)-1)>>32) }

// position returns the slot that has the tag or else a free one, with what it held.
func (s tailSet) position(tag uint32) (slot *atomic.Uint32, held uint32) {
	for i := s.home(tag); ; i = max((i+1)&(len(s)-1), 1) {
		if held := s[i].Load(); held == tag || held == 0 {
			return &s[i], held
		}
	}
}

func (s tailSet) mayHave(f fingerprint) bool {
	if s == nil {
		return false
	}
	_, held := s.position(f.tag())
	return held != 0
}

func (s tailSet) add(tag uint32) {
	slot, _ := s.position(tag)
	slot.Store(tag)
}

// with adds tags, as the directory stores them, to a set of that many rows. The result is a copy if it had to grow.
func (s tailSet) with(rows uint64, tags []byte) tailSet {
	if len(tags) == 0 {
		return s
	}
	rows += uint64(len(tags) / tagBytes)
	if words := max(4, 1<<bits.Len64(rows+rows/4+1)); words > len(s) {
		full := s.slots()
		s = make(tailSet, words)
		s[0].Store(uint32(words))
		for i := range full {
			if tag := full[i].Load(); tag != 0 {
				s.add(tag)
			}
		}
	}
	for tag := range slices.Chunk(tags, tagBytes) {
		s.add(binary.LittleEndian.Uint32(tag))
	}
	return s
}

// appendTags appends one tag for each of the set's rows. The last stands in for those that are repeats.
func (s tailSet) appendTags(tags []byte, rows uint64) []byte {
	end, slots := len(tags)+tagBytes*int(rows), s.slots()
	for i := range slots {
		if tag := slots[i].Load(); tag != 0 {
			tags = appendTag(tags, fingerprint(tag))
		}
	}
	for len(tags) < end {
		tags = append(tags, tags[len(tags)-tagBytes:]...)
	}
	return tags
}
