package mcpguard

import (
	"crypto/sha256"
	"sync"
)

const recentGeneration = 1 << 15

// recent is a map that keeps at least its last recentGeneration entries, and at most twice as many.
type recent[V any] struct {
	mu           sync.Mutex
	newer, older map[[sha256.Size]byte]V
}

func newRecent[V any]() *recent[V] { return &recent[V]{newer: map[[sha256.Size]byte]V{}} }

func (r *recent[V]) put(key string, value V) {
	digest := sha256.Sum256([]byte(key))
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.newer) >= recentGeneration {
		r.newer, r.older = map[[sha256.Size]byte]V{}, r.newer
	}
	r.newer[digest] = value
}

func (r *recent[V]) get(key string) (value V, found bool) {
	digest := sha256.Sum256([]byte(key))
	r.mu.Lock()
	defer r.mu.Unlock()
	value, found = r.newer[digest]
	if !found {
		value, found = r.older[digest]
	}
	return value, found
}
