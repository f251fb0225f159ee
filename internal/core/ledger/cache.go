package ledger

import (
	"hash/maphash"
	"unsafe"

	"github.com/rootfence/rootfence/ident"
)

// cache holds roots within the memory limit, and evicts by the clock algorithm,
// a few steps at a time so that no call stalls.
//
// Filters may take three quarters of the limit, so that one huge root cannot
// push out all the others. A page with no filter is read at each lookup.
type cache struct {
	// byHash leads to the first of the roots that have that hash.
	byHash   slots[*RootLedger]
	hashMask uint64
	// current is the root last handed out.
	current *RootLedger
	ring    []*RootLedger
	hand    int
	retired []*RootLedger
	// unlisted has the roots that the next checkpoint removes from the directory.
	unlisted []ident.Root
	// shed moves the search for a filter to drop along the pages.
	shed uint

	limit, used, usedByFilters int64
	// owed is how many steps of the clock may be taken. Only growth adds to it, so
	// that a cache that is full of roots in use does not spin.
	owed int
}

// cacheEntry is the cache's part of a RootLedger.
type cacheEntry struct {
	slot int
	// twin is the next root with the same hash.
	twin *RootLedger
	// These are bytes. The weight includes the runs, but not their filters.
	weight, runsWeight, filtersWeight int64
}

const (
	stepsPerCall = 32
	// The sizes include a share of the maps and slices that lead to each thing.
	rootLedgerBytes = int64(unsafe.Sizeof(RootLedger{})) + 96
	tallyBytes      = int64(unsafe.Sizeof(Chain{}))
	runBytes        = int64(unsafe.Sizeof(run{}))
	filterSlotBytes = int64(unsafe.Sizeof(filter{}))
)

func newCache(limit int64, hashMask uint64) cache {
	return cache{byHash: newSlots[*RootLedger](0), hashMask: hashMask, limit: limit}
}

// rootSeed decides only where in memory a root is kept.
var rootSeed = maphash.MakeSeed()

func (c *cache) hash(root ident.Root) uint64 {
	return maphash.String(rootSeed, string(root)) & c.hashMask
}

func (c *cache) find(root ident.Root) *RootLedger {
	rl := c.byHash.get(c.hash(root))
	for rl != nil && rl.root != root {
		rl = rl.twin
	}
	return rl
}

func (c *cache) unlink(rl *RootLedger) {
	hash := c.hash(rl.root)
	switch before := c.byHash.get(hash); {
	case before != rl:
		for before.twin != rl {
			before = before.twin
		}
		before.twin = rl.twin
	case rl.twin != nil:
		c.byHash.swap(hash, rl.twin)
	default:
		c.byHash.remove(hash)
	}
}

func (c *cache) add(rl *RootLedger) {
	rl.slot = len(c.ring)
	rl.twin = c.byHash.swap(c.hash(rl.root), rl)
	c.ring = append(c.ring, rl)
	c.reweigh(rl)
}

func (c *cache) evict(rl *RootLedger) {
	last := len(c.ring) - 1
	c.ring[rl.slot], c.ring[last].slot = c.ring[last], rl.slot
	c.ring[last] = nil
	c.ring = c.ring[:last]
	c.unlink(rl)
	if rl.listed {
		c.unlisted = append(c.unlisted, rl.root)
	}
	c.used -= rl.weight + rl.filtersWeight
	c.usedByFilters -= rl.filtersWeight
	// The list of the retired may still point here.
	*rl = RootLedger{}
	c.current = nil
}

func (c *cache) crowded() bool { return c.used > c.limit-c.limit/16 }

func (c *cache) charge(bytes int64) {
	c.used += bytes
	if bytes > 0 && c.crowded() {
		c.owed = max(c.owed, stepsPerCall)
	}
}

func (c *cache) chargeFilters(rl *RootLedger, bytes int64) {
	rl.filtersWeight += bytes
	c.usedByFilters += bytes
	c.charge(bytes)
}

func (c *cache) reweigh(rl *RootLedger) {
	weight := rootLedgerBytes + int64(len(rl.root)+4*(len(rl.tail.slots)+len(rl.nextTail.slots))) + rl.runsWeight
	if rl.running != nil {
		weight += int64(rl.running.len())*tallyBytes + 4*int64(cap(rl.running.native))
	}
	c.charge(weight - rl.weight)
	rl.weight = weight
}

// reweighIndex is reweigh for a root whose runs have changed.
func (c *cache) reweighIndex(rl *RootLedger) {
	var filters int64
	rl.runsWeight = int64(cap(rl.head.runs)) * runBytes
	for _, r := range rl.head.runs {
		rl.runsWeight += int64(len(r.filters)) * filterSlotBytes
		for _, f := range r.filters {
			filters += f.size()
		}
	}
	c.chargeFilters(rl, filters-rl.filtersWeight)
	c.reweigh(rl)
}

// hasRoomForFilters reports that a few more will fit without dropping any.
func (c *cache) hasRoomForFilters() bool {
	return !c.crowded() && c.usedByFilters < c.limit-c.limit/4-c.limit/16
}

// makeRoom reports whether a filter fits, if need be at the cost of the root's older
// runs. A shortage also turns the clock, so that idle roots' filters make way in time.
func (c *cache) makeRoom(rl *RootLedger, older []run, bytes int64) bool {
	for c.used+bytes > c.limit || c.usedByFilters+bytes > c.limit-c.limit/4 {
		c.owed = max(c.owed, 1)
		if !c.shedFilter(rl, older) {
			return false
		}
	}
	return true
}

// trim takes some of the steps owed. It may evict any root that has no pending rows.
func (c *cache) trim() {
	for steps := 0; c.owed > 0 && steps < stepsPerCall && len(c.ring) > 0; steps++ {
		c.owed--
		c.hand = (c.hand + 1) % len(c.ring)
		rl := c.ring[c.hand]
		if !rl.used && rl.pendingRows() == 0 && (c.crowded() || rl.filtersWeight > 0) {
			c.evict(rl)
		} else {
			rl.used = false
			for more := true; more && c.used > c.limit && c.usedByFilters > c.limit/2; {
				more = c.shedFilter(rl, rl.head.runs)
			}
		}
		if !c.crowded() {
			c.owed = 0
		}
	}
}

// shedFilter drops a filter from one of a root's runs, if a few tries find one. It
// starts with the oldest run, whose pages are the most numerous and so the least often wanted.
func (c *cache) shedFilter(rl *RootLedger, runs []run) bool {
	const triesPerRun = 8
	for _, r := range runs {
		for range min(triesPerRun, len(r.filters)) {
			c.shed++
			if f := &r.filters[c.shed%uint(len(r.filters))]; *f != nil {
				c.chargeFilters(rl, -f.size())
				*f = nil
				return true
			}
		}
	}
	return false
}

func (c *cache) retire(rl *RootLedger) {
	if !rl.retired {
		rl.retired = true
		c.retired = append(c.retired, rl)
	}
}

// afterCheckpoint frees what pending rows were keeping in memory.
func (c *cache) afterCheckpoint() {
	var waiting []*RootLedger
	for _, rl := range c.retired {
		switch {
		case !rl.retired:
		case rl.pendingRows() == 0:
			c.evict(rl)
		default:
			waiting = append(waiting, rl)
		}
	}
	c.retired = waiting
	if c.crowded() {
		c.owed = 2 * len(c.ring)
	}
}
