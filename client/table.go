package client

import (
	"iter"
	"sync/atomic"
)

// arrivals holds the calls that were submitted and not yet dispatched. It is lock-free, because senders that wait for a
// mutex are woken one at a time, which takes longer than adding a call does.
type arrivals struct{ newest atomic.Pointer[call] }

// push reports whether the call is the only one that waits.
func (a *arrivals) push(c *call) bool {
	for {
		older := a.newest.Load()
		c.next = older
		if a.newest.CompareAndSwap(older, c) {
			return older == nil
		}
	}
}

// drain removes every call, and visits them in the order in which they came.
func (a *arrivals) drain(visit func(*call)) {
	var oldest *call
	for c := a.newest.Swap(nil); c != nil; {
		c.next, oldest, c = oldest, c, c.next
	}
	for oldest != nil {
		c := oldest
		oldest, c.next = c.next, nil
		visit(c)
	}
}

// idBits is the size of a call's id.
const idBits = 48

// table finds up to maxCalls calls by id. An id is never 0, and its low bits are a slot.
// It is used again only after billions of others.
type table struct {
	slots []*call
	free  []uint32
	added uint64
}

func (t *table) len() int { return len(t.slots) - len(t.free) }

func (t *table) add(c *call) (id uint64) {
	slot := uint32(len(t.slots))
	if last := len(t.free) - 1; last >= 0 {
		slot, t.free = t.free[last], t.free[:last]
		t.slots[slot] = c
	} else {
		t.slots = append(t.slots, c)
	}
	t.added = t.added%(1<<idBits/maxCalls-1) + 1
	return t.added*maxCalls + uint64(slot)
}

func (t *table) find(id uint64) *call {
	if slot := id % maxCalls; slot < uint64(len(t.slots)) && t.slots[slot] != nil && t.slots[slot].id == id {
		return t.slots[slot]
	}
	return nil
}

func (t *table) remove(id uint64) {
	t.slots[id%maxCalls], t.free = nil, append(t.free, uint32(id%maxCalls))
	if t.len() == 0 {
		t.slots, t.free = t.slots[:0], t.free[:0]
	}
}

// all may be used while calls are added and removed.
func (t *table) all() iter.Seq[*call] {
	return func(yield func(*call) bool) {
		for slot := 0; slot < len(t.slots); slot++ {
			if c := t.slots[slot]; c != nil && !yield(c) {
				return
			}
		}
	}
}
