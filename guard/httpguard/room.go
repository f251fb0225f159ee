package httpguard

import (
	"os"
	"sync"

	"github.com/rootfence/rootfence/ident"
)

const (
	// sharedMemory and sharedDisk bound what all of a proxy's large bodies take together, in bytes.
	sharedMemory = 64 << 20
	sharedDisk   = 16 << 30
	// minFreeDisk is left alone, since the node's log may be on the same disk.
	minFreeDisk = 1 << 30
)

// room is a proxy's memory and disk for large bodies.
type room struct {
	memory, disk budget
	// freeDisk returns how many bytes are free where the files are made.
	freeDisk func() int64
}

func newRoom() *room {
	return &room{
		memory: budget{limit: sharedMemory}, disk: budget{limit: sharedDisk},
		freeDisk: func() int64 { return freeBytes(os.TempDir()) },
	}
}

// budget counts bytes. No root may have more than a quarter, so that a runaway one leaves room for the rest.
type budget struct {
	limit int64

	mu     sync.Mutex
	used   int64
	byRoot map[ident.Slot]int64
}

// take reports whether the root has been given the bytes.
func (b *budget) take(root ident.Slot, bytes int64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.used+bytes > b.limit || b.byRoot[root]+bytes > b.limit/4 {
		return false
	}
	if b.byRoot == nil {
		b.byRoot = map[ident.Slot]int64{}
	}
	b.used += bytes
	b.byRoot[root] += bytes
	return true
}

func (b *budget) giveBack(root ident.Slot, bytes int64) {
	if bytes == 0 {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.used -= bytes
	b.byRoot[root] -= bytes
	if b.byRoot[root] == 0 {
		delete(b.byRoot, root)
	}
}
