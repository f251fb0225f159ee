package store

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync/atomic"
	"unsafe"
)

// TagBytes is the size of a tag in a list, where it is little-endian.
const TagBytes = 4

// TagSet holds tags, which are uniform numbers other than 0, and says which stored keys a lookup may find.
// A checkpoint's Write may add to it while the machine reads it: a tag that comes early costs at most a search.
//
// It is an open-addressed table whose first word is its length, so that its holder needs only a pointer.
// A nil one is empty.
type TagSet []atomic.Uint32

// TagHolder holds a TagSet, for one writer and any number of readers.
type TagHolder struct{ first atomic.Pointer[atomic.Uint32] }

// Load returns the set.
func (h *TagHolder) Load() TagSet {
	if first := h.first.Load(); first != nil {
		return unsafe.Slice(first, first.Load())
	}
	return nil
}

// Store replaces the set.
func (h *TagHolder) Store(s TagSet) { h.first.Store(unsafe.SliceData(s)) }

// Bytes returns the memory that the set takes.
func (s TagSet) Bytes() int64 { return TagBytes * int64(len(s)) }

func (s TagSet) slots() []atomic.Uint32 { return s[min(1, len(s)):] }

// position returns the slot that has the tag or else a free one, with what it held.
func (s TagSet) position(tag uint32) (slot *atomic.Uint32, held uint32) {
	for i := s.home(tag); ; i = max((i+1)&(len(s)-1), 1) {
		if held := s[i].Load(); held == tag || held == 0 {
			return &s[i], held
		}
	}
}

func (s TagSet) home(tag uint32) int { return 1 + int(uint64(tag)*uint64(len(s)-1)>>32) }

// Warm reads what Has will read first.
func (s TagSet) Warm(tag uint32) (noise uint32) {
	if s == nil {
		return 0
	}
	return s[s.home(tag)].Load()
}

// Has reports whether the tag was added.
func (s TagSet) Has(tag uint32) bool {
	if s == nil {
		return false
	}
	_, held := s.position(tag)
	return held != 0
}

func (s TagSet) add(tag uint32) {
	slot, _ := s.position(tag)
	slot.Store(tag)
}

// With adds a list of tags to a set that has been given count so far. The result is a copy if it had to grow.
func (s TagSet) With(count uint64, list []byte) TagSet {
	if len(list) == 0 {
		return s
	}
	count += uint64(len(list) / TagBytes)
	if words := max(4, 1<<bits.Len64(count+count/4+1)); words > len(s) {
		full := s.slots()
		s = make(TagSet, words)
		s[0].Store(uint32(words))
		for i := range full {
			if tag := full[i].Load(); tag != 0 {
				s.add(tag)
			}
		}
	}
	for tag := range slices.Chunk(list, TagBytes) {
		s.add(binary.LittleEndian.Uint32(tag))
	}
	return s
}

// AppendList appends a list of the count tags that the set was given. The last stands in for those that were repeats.
func (s TagSet) AppendList(list []byte, count uint64) []byte {
	end, slots := len(list)+TagBytes*int(count), s.slots()
	for i := range slots {
		if tag := slots[i].Load(); tag != 0 {
			list = binary.LittleEndian.AppendUint32(list, tag)
		}
	}
	for len(list) < end {
		list = append(list, list[len(list)-TagBytes:]...)
	}
	return list
}
