package manifest

import (
	"strings"

	"github.com/rootfence/rootfence/ident"
)

// What a Store caches of final roots, in bytes. Each cache keeps up to twice its capacity.
const (
	CachedManifestBytes = 8 << 20
	cachedSketchBytes   = 16 << 20
)

// Shrink divides the capacity of the caches.
func (ms *Store) Shrink(by int) {
	ms.final.capacity /= by
	ms.sketches.capacity /= by
}

// rootCache keeps what was lately used of final roots. It has two generations, and drops the older
// when the newer holds its capacity.
type rootCache[V interface{ size() int }] struct {
	capacity, bytes int
	recent, older   map[ident.Root]V
}

func (c *rootCache[V]) get(root ident.Root) V {
	value, found := c.recent[root]
	if !found {
		if value, found = c.older[root]; found {
			c.put(root, value)
		}
	}
	return value
}

func (c *rootCache[V]) put(root ident.Root, value V) {
	size := len(root) + value.size()
	if c.recent == nil || c.bytes+size > c.capacity {
		c.older, c.recent, c.bytes = c.recent, map[ident.Root]V{}, 0
	}
	c.recent[ident.Root(strings.Clone(string(root)))], c.bytes = value, c.bytes+size
}

// size is the memory that a manifest takes.
func (f *Manifest) size() int {
	const manifestBytes = 256
	return manifestBytes + cap(f.data) + 4*(cap(f.offsets)+len(f.index))
}
