package store

import "slices"

// Prefix returns the first byte of the table's keys in the store.
func (t *Table[V]) Prefix() byte { return t.prefix[0] }

// Observe has the observer hear of each later write, with the value as it will be stored.
func (t *Table[V]) Observe(observer func(key string, value []byte, present bool)) {
	t.observer = observer
}

// Repeat tells the observer of a key's present value. It caches nothing.
func (t *Table[V]) Repeat(key string) {
	if c := t.recent[key]; c != nil && c.changed {
		t.observer(key, t.encodeCell(c), c.present)
		return
	}
	value, present := t.encoded(key)
	t.observer(key, slices.Clone(value), present)
}

// Prefix returns the first byte of the values' keys in the store.
func (v *Values) Prefix() byte { return v.prefix }

// Observe has the observer hear of each later write. It must neither call the Values nor keep its arguments.
func (v *Values) Observe(observer func(key string, value []byte, present bool)) {
	v.observer = observer
}

// Repeat tells the observer of a key's present value.
func (v *Values) Repeat(key string) {
	value := v.Get(key)
	v.observer(key, value, value != nil)
}
