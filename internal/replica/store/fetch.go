package store

import "strings"

// Fetch brings stored values into a machine's caches, so that its goroutine need not wait for the disk.
// Read runs on any goroutine. Keep then runs on the machine's, before a checkpoint that began after the
// Fetch was made is written. Neither changes an answer.
type Fetch struct{ Read, Keep func() }

// Fetch appends to fetches one for the keys that are not in memory, if there are any.
func (t *Table[V]) Fetch(fetches []Fetch, keys ...string) []Fetch {
	var cells []*cell[V]
	for _, key := range keys {
		if t.cached(key) == nil {
			cells = append(cells, &cell[V]{key: strings.Clone(key)})
		}
	}
	if cells == nil {
		return fetches
	}
	return append(fetches, Fetch{
		Read: func() {
			for _, c := range cells {
				if b, found := t.state.Get([]byte(t.prefix + c.key)); found {
					c.value, c.present = t.decode(b), true
				}
			}
		},
		Keep: func() {
			// A key that was written meanwhile is still in memory.
			for _, c := range cells {
				if t.cached(c.key) == nil {
					c.weight = t.weightOf(c)
					t.remember(c)
				}
			}
		},
	})
}

// Offer caches a value that the caller knows to be the key's, unless the key is in memory. It spares a read.
func (t *Table[V]) Offer(key string, value V) {
	if t.cached(key) == nil {
		c := &cell[V]{key: strings.Clone(key), value: value, present: true}
		c.weight = t.weightOf(c)
		t.remember(c)
	}
}
