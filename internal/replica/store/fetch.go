package store

import (
	"slices"
	"strings"
)

// Fetch brings stored values into a machine's caches, so that its goroutine need not wait for the disk.
// Read runs on any goroutine. Keep then runs on the machine's, before a checkpoint that began after the
// Fetch was made is written. Neither changes an answer.
type Fetch struct{ Read, Keep func() }

// Fetch appends to fetches one for the keys that are not in memory, if there are any.
func (t *Table[V]) Fetch(fetches []Fetch, keys ...string) []Fetch {
	var cells []*cell[V]
	for _, key := range keys {
		if !t.inMemory(key) {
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
				if !t.inMemory(c.key) {
					c.weight = t.weightOf(c)
					t.remember(c)
				}
			}
		},
	})
}

func (t *Table[V]) inMemory(key string) bool {
	if t.cached(key) != nil {
		return true
	}
	_, found := t.unwritten(key)
	return found
}

// GetOr is Get for a caller that may have a stored value at hand. Known returns it, or false to have it read.
func (t *Table[V]) GetOr(key string, known func() (V, bool)) V {
	if c := t.cached(key); c != nil {
		return c.value
	}
	value, isKnown := known()
	if !isKnown {
		return t.Get(key)
	}
	c := &cell[V]{key: strings.Clone(key), value: value, present: true}
	c.weight = t.weightOf(c)
	t.remember(c)
	return value
}

// Keys returns a function for any goroutine, under the rule of a Fetch. That returns, without the prefix
// and in order, the first keys that have the prefix and then follow after. Some may have been deleted.
func (t *Table[V]) Keys(prefix, after string, limit int) func() []string {
	keys := t.unwrittenKeys(prefix, prefix+after)
	for i, key := range keys {
		keys[i] = key[len(prefix):]
	}
	return func() []string {
		unwritten := len(keys)
		t.state.Scan([]byte(t.prefix+prefix+after+"\x00"), []byte{t.prefix[0] + 1}, func(key, _ []byte) bool {
			rest, has := strings.CutPrefix(string(key[1:]), prefix)
			if has {
				keys = append(keys, rest)
			}
			return has && len(keys)-unwritten < limit
		})
		slices.Sort(keys)
		keys = slices.Compact(keys)
		return keys[:min(len(keys), limit)]
	}
}
