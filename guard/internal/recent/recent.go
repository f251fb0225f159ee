// Package recent remembers the newest of an unbounded number of facts.
package recent

import (
	"crypto/sha256"
	"sync"
)

const generation = 1 << 15

// Map keeps at least its last 32,768 entries, and at most twice as many. The zero value is empty.
type Map[V any] struct {
	mu           sync.Mutex
	newer, older map[[sha256.Size]byte]V
}

// Put sets the key's value.
func (r *Map[V]) Put(key string, value V) {
	digest := sha256.Sum256([]byte(key))
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.newer == nil || len(r.newer) >= generation {
		r.newer, r.older = map[[sha256.Size]byte]V{}, r.newer
	}
	r.newer[digest] = value
}

// Get returns the key's value, if that is still kept.
func (r *Map[V]) Get(key string) (value V, found bool) {
	digest := sha256.Sum256([]byte(key))
	r.mu.Lock()
	defer r.mu.Unlock()
	value, found = r.newer[digest]
	if !found {
		value, found = r.older[digest]
	}
	return value, found
}
