package ledger

import (
	"hash/maphash"
	"unsafe"

	"github.com/rootfence/rootfence/ident"
)

// cache holds books within the memory limit, and evicts by the clock algorithm,
// a few steps at a time so that no call stalls.
//
// Filters may take three quarters of the limit, so that one huge root cannot
// push out all the others. A page with no filter is read at each lookup.
type cache struct {
	// byHash leads to the first of the books whose roots have that hash.
	byHash   slots[*Book]
	hashMask uint64
	// current is the book last handed out.
	current *Book
	ring    []*Book
	hand    int
	retired []*Book
	// unlisted has the roots that the next checkpoint removes from the directory.
	unlisted []ident.Root
	// shed moves the search for a filter to drop along the pages.
	shed uint

	limit, used, usedByFilters int64
	// owed is how many steps of the clock may be taken. Only growth adds to it, so
	// that a cache that is full of books in use does not spin.
	owed int
}

// residence is the cache's part of a book.
type residence struct {
	slot int
	// twin is the next book with the same hash.
	twin *Book
	// These are bytes. The weight includes the runs, but not their filters.
	weight, runsWeight, filtersWeight int64
}

const (
	stepsPerCall = 32
	// The sizes include a share of the maps and slices that lead to each thing.
	bookBytes       = int64(unsafe.Sizeof(Book{})) + 96
	tallyBytes      = int64(unsafe.Sizeof(Chain{}))
	runBytes        = int64(unsafe.Sizeof(run{}))
	filterSlotBytes = int64(unsafe.Sizeof(filter{}))
)

func newCache(limit int64, hashMask uint64) cache {
	return cache{byHash: newSlots[*Book](0), hashMask: hashMask, limit: limit}
}

// rootSeed decides only where in memory a book is kept.
var rootSeed = maphash.MakeSeed()

func (c *cache) hash(root ident.Root) uint64 {
	return maphash.String(rootSeed, string(root)) & c.hashMask
}

func (c *cache) find(root ident.Root) *Book {
	b := c.byHash.get(c.hash(root))
	for b != nil && b.root != root {
		b = b.twin
	}
	return b
}

func (c *cache) unlink(b *Book) {
	hash := c.hash(b.root)
	switch before := c.byHash.get(hash); {
	case before != b:
		for before.twin != b {
			before = before.twin
		}
		before.twin = b.twin
	case b.twin != nil:
		c.byHash.swap(hash, b.twin)
	default:
		c.byHash.remove(hash)
	}
}

func (c *cache) add(b *Book) {
	b.slot = len(c.ring)
	b.twin = c.byHash.swap(c.hash(b.root), b)
	c.ring = append(c.ring, b)
	c.reweigh(b)
}

func (c *cache) evict(b *Book) {
	last := len(c.ring) - 1
	c.ring[b.slot], c.ring[last].slot = c.ring[last], b.slot
	c.ring[last] = nil
	c.ring = c.ring[:last]
	c.unlink(b)
	if b.listed {
		c.unlisted = append(c.unlisted, b.root)
	}
	c.used -= b.weight + b.filtersWeight
	c.usedByFilters -= b.filtersWeight
	// The list of the retired may still point here.
	*b = Book{}
	c.current = nil
}

func (c *cache) crowded() bool { return c.used > c.limit-c.limit/16 }

func (c *cache) charge(bytes int64) {
	c.used += bytes
	if bytes > 0 && c.crowded() {
		c.owed = max(c.owed, stepsPerCall)
	}
}

func (c *cache) chargeFilters(b *Book, bytes int64) {
	b.filtersWeight += bytes
	c.usedByFilters += bytes
	c.charge(bytes)
}

func (c *cache) reweigh(b *Book) {
	weight := bookBytes + int64(len(b.root)+4*(len(b.tail.slots)+len(b.nextTail.slots))) + b.runsWeight
	if b.running != nil {
		weight += int64(b.running.len())*tallyBytes + 4*int64(cap(b.running.native))
	}
	c.charge(weight - b.weight)
	b.weight = weight
}

// reweighIndex is reweigh for a book whose runs have changed.
func (c *cache) reweighIndex(b *Book) {
	var filters int64
	b.runsWeight = int64(cap(b.head.runs)) * runBytes
	for _, r := range b.head.runs {
		b.runsWeight += int64(len(r.filters)) * filterSlotBytes
		for _, f := range r.filters {
			filters += f.size()
		}
	}
	c.chargeFilters(b, filters-b.filtersWeight)
	c.reweigh(b)
}

// hasRoomForFilters reports that a few more will fit without dropping any.
func (c *cache) hasRoomForFilters() bool {
	return !c.crowded() && c.usedByFilters < c.limit-c.limit/4-c.limit/16
}

// makeRoom reports whether a filter fits, if need be at the cost of the book's older
// runs. A shortage also turns the clock, so that idle roots' filters make way in time.
func (c *cache) makeRoom(b *Book, older []run, bytes int64) bool {
	for c.used+bytes > c.limit || c.usedByFilters+bytes > c.limit-c.limit/4 {
		c.owed = max(c.owed, 1)
		if !c.shedFilter(b, older) {
			return false
		}
	}
	return true
}

// trim takes some of the steps owed. It may evict any book that has no pending rows.
func (c *cache) trim() {
	for steps := 0; c.owed > 0 && steps < stepsPerCall && len(c.ring) > 0; steps++ {
		c.owed--
		c.hand = (c.hand + 1) % len(c.ring)
		b := c.ring[c.hand]
		if !b.used && b.pendingRows() == 0 && (c.crowded() || b.filtersWeight > 0) {
			c.evict(b)
		} else {
			b.used = false
			for more := true; more && c.used > c.limit && c.usedByFilters > c.limit/2; {
				more = c.shedFilter(b, b.head.runs)
			}
		}
		if !c.crowded() {
			c.owed = 0
		}
	}
}

// shedFilter drops a filter from one of a book's runs, if a few tries find one. It
// starts with the oldest run, whose pages are the most numerous and so the least often wanted.
func (c *cache) shedFilter(b *Book, runs []run) bool {
	const triesPerRun = 8
	for _, r := range runs {
		for range min(triesPerRun, len(r.filters)) {
			c.shed++
			if f := &r.filters[c.shed%uint(len(r.filters))]; *f != nil {
				c.chargeFilters(b, -f.size())
				*f = nil
				return true
			}
		}
	}
	return false
}

func (c *cache) retire(b *Book) {
	if !b.retired {
		b.retired = true
		c.retired = append(c.retired, b)
	}
}

// afterCheckpoint frees what pending rows were keeping in memory.
func (c *cache) afterCheckpoint() {
	var waiting []*Book
	for _, b := range c.retired {
		switch {
		case !b.retired:
		case b.pendingRows() == 0:
			c.evict(b)
		default:
			waiting = append(waiting, b)
		}
	}
	c.retired = waiting
	if c.crowded() {
		c.owed = 2 * len(c.ring)
	}
}
