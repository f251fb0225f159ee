package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/google/btree"
)

// Memory is a deterministic Volume with no goroutines, for tests and simulation.
type Memory struct {
	mu     sync.Mutex
	stores map[string]*memoryStore
}

// memoryStore is guarded by its volume's mutex. A commit replaces the tree with
// a changed copy, so a reader that has the pointer needs no lock.
type memoryStore struct {
	tree    *btree.BTreeG[pair]
	corrupt bool
}

type pair struct{ key, value []byte }

var errMarkedCorrupt = errors.New("the store is marked corrupt")

// NewMemory returns an empty volume.
func NewMemory() *Memory { return &Memory{stores: map[string]*memoryStore{}} }

// Clone returns an independent copy, at a cost that does not depend on the content.
func (m *Memory) Clone() *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	clone := NewMemory()
	for name, s := range m.stores {
		clone.stores[name] = &memoryStore{tree: s.tree.Clone(), corrupt: s.corrupt}
	}
	return clone
}

// Corrupt makes every later read or opening of a store fail, until it is
// removed. It does nothing to a store that does not exist.
func (m *Memory) Corrupt(name string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if s := m.stores[name]; s != nil {
		s.corrupt = true
	}
}

// Open implements Volume.
func (m *Memory) Open(name string) (DB, error) {
	if err := checkNames(name); err != nil {
		return nil, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	s := m.stores[name]
	if s == nil {
		s = &memoryStore{tree: btree.NewG(8, func(a, b pair) bool { return bytes.Compare(a.key, b.key) < 0 })}
		m.stores[name] = s
	}
	if s.corrupt {
		return nil, &ReadError{errMarkedCorrupt}
	}
	return &memoryView{volume: m, store: s}, nil
}

// Remove implements Volume.
func (m *Memory) Remove(name string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.stores, name)
	return checkNames(name)
}

// Rename implements Volume.
func (m *Memory) Rename(from, to string) error {
	if err := checkNames(from, to); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.stores[from] == nil || m.stores[to] != nil {
		return fmt.Errorf("store: cannot rename %q to %q: the first must exist and the second must not", from, to)
	}
	m.stores[to] = m.stores[from]
	delete(m.stores, from)
	return nil
}

// List implements Volume.
func (m *Memory) List() ([]string, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Sorted(maps.Keys(m.stores)), nil
}

// memoryView is a DB, or a Snapshot if fixed is set.
type memoryView struct {
	volume *Memory
	store  *memoryStore
	fixed  *btree.BTreeG[pair]
}

func (v *memoryView) tree() *btree.BTreeG[pair] {
	v.volume.mu.Lock()
	defer v.volume.mu.Unlock()
	if v.store.corrupt {
		panic(&ReadError{errMarkedCorrupt})
	}
	if v.fixed != nil {
		return v.fixed
	}
	return v.store.tree
}

func (v *memoryView) Get(key []byte) ([]byte, bool) {
	p, found := v.tree().Get(pair{key: key})
	return bytes.Clone(p.value), found
}

func (v *memoryView) MayHave(key []byte) bool { return v.tree().Has(pair{key: key}) }

func (v *memoryView) Scan(from, to []byte, visit func(key, value []byte) bool) {
	// The visitor gets copies that are later overwritten, so a caller that keeps one fails here as
	// it would with Pebble.
	var key, value []byte
	v.tree().AscendGreaterOrEqual(pair{key: from}, func(p pair) bool {
		if to != nil && bytes.Compare(p.key, to) >= 0 {
			return false
		}
		key, value = append(key[:0], p.key...), append(value[:0], p.value...)
		more := visit(key, value)
		clear(key)
		clear(value)
		return more
	})
}

func (v *memoryView) Commit(fill func(Writer)) error {
	v.volume.mu.Lock()
	next := v.store.tree.Clone()
	v.volume.mu.Unlock()
	fill(treeWriter{next})
	v.volume.mu.Lock()
	defer v.volume.mu.Unlock()
	if v.store.corrupt {
		return &ReadError{errMarkedCorrupt}
	}
	v.store.tree = next
	return nil
}

func (v *memoryView) Snapshot() Snapshot {
	v.volume.mu.Lock()
	defer v.volume.mu.Unlock()
	return &memoryView{volume: v.volume, store: v.store, fixed: v.store.tree}
}

func (v *memoryView) Close() error { return nil }

type treeWriter struct{ tree *btree.BTreeG[pair] }

func (w treeWriter) Set(key, value []byte) {
	both := slices.Concat(key, value)
	w.tree.ReplaceOrInsert(pair{key: both[:len(key)], value: both[len(key):]})
}

func (w treeWriter) Delete(key []byte) { w.tree.Delete(pair{key: key}) }

func (w treeWriter) DeleteRange(from, to []byte) {
	var found []pair
	w.tree.AscendRange(pair{key: from}, pair{key: to}, func(p pair) bool {
		found = append(found, p)
		return true
	})
	for _, p := range found {
		w.tree.Delete(p)
	}
}
