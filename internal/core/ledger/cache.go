package ledger

import (
	"hash/maphash"
	"unsafe"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/replica/store"
)

// cache holds roots within the memory limit, and evicts by the clock algorithm,
// a few steps at a time so that no call stalls.
//
// Filters may take three quarters of the limit, so that one huge root cannot
// push out all the others. A page with no filter is read at each lookup.
type cache struct {
	// byHash has the roots' numbers.
	byHash   slots
	hashMask uint64
	// slabs are slices, since Go would check a pointer to an array by reading its start, which waits for memory.
	slabs [][]RootLedger
	// lastNumber is the highest that a root has had, and free has the places up to it that none has now.
	lastNumber uint32
	free       []*RootLedger
	// current is the root last handed out.
	current *RootLedger
	hand    int
	retired []*RootLedger
	running map[*RootLedger]*runningTallies
	// unlisted has the roots that the next checkpoint removes from the directory.
	unlisted []ident.Root
	// shed moves the search for a filter to drop along the pages.
	shed uint

	limit, used, usedByFilters int64
	// owed is how many steps of the clock may be taken. Only growth adds to it, so
	// that a cache that is full of roots in use does not spin.
	owed int
}

const (
	stepsPerCall = 32
	// A slab is too large for the allocator to put a header before it, so its roots begin at cache lines.
	rootsPerSlab = 512
	numberBits   = 32
	// The sizes include a share of the maps and slices that lead to each thing.
	rootLedgerBytes = int64(unsafe.Sizeof(RootLedger{})) + 24
	indexBytes      = int64(unsafe.Sizeof(rootIndex{}))
	tallyBytes      = int64(unsafe.Sizeof(Chain{}))
	runBytes        = int64(unsafe.Sizeof(run{}))
	filterSlotBytes = int64(unsafe.Sizeof(filter{}))
)

func newCache(limit int64, hashMask uint64) cache {
	return cache{
		byHash: newSlots(0, numberBits), hashMask: hashMask, limit: limit, running: map[*RootLedger]*runningTallies{},
	}
}

// rootSeed decides only where in memory a root is kept.
var rootSeed = maphash.MakeSeed()

func (c *cache) hash(root ident.Root) uint64 {
	return maphash.String(rootSeed, string(root)) & c.hashMask
}

func (c *cache) numbered(number uint64) *RootLedger {
	return &c.slabs[(number-1)/rootsPerSlab][(number-1)%rootsPerSlab]
}

func (c *cache) find(root ident.Root) *RootLedger {
	for number := range c.byHash.candidates(c.hash(root)) {
		if rl := c.numbered(number); rl.name() == root {
			return rl
		}
	}
	return nil
}

// add takes a root that is not in memory.
func (c *cache) add(l *Ledger, root ident.Root) *RootLedger {
	if len(c.free) == 0 {
		if c.lastNumber%rootsPerSlab == 0 {
			c.slabs = append(c.slabs, make([]RootLedger, rootsPerSlab))
		}
		c.lastNumber++
		c.free = append(c.free, c.numbered(uint64(c.lastNumber)))
		c.free[0].number = c.lastNumber
	}
	rl := c.free[len(c.free)-1]
	c.free, rl.ledger = c.free[:len(c.free)-1], l
	rl.setName(root)
	c.byHash.add(c.hash(root), uint64(rl.number))
	c.charge(rl.weight())
	return rl
}

func (c *cache) evict(rl *RootLedger) {
	c.byHash.remove(c.hash(rl.name()), uint64(rl.number))
	if rl.listed {
		c.unlisted = append(c.unlisted, cloneRoot(rl.name()))
	}
	if rl.hot {
		c.used -= c.running[rl].weight
		delete(c.running, rl)
	}
	c.setStored(rl, head{}, nil)
	c.used -= rl.weight()
	// The list of the retired may still point here.
	*rl = RootLedger{number: rl.number}
	c.current, c.free = nil, append(c.free, rl)
}

func (c *cache) crowded() bool { return c.used > c.limit-c.limit/16 }

func (c *cache) charge(bytes int64) {
	c.used += bytes
	if bytes > 0 && c.crowded() {
		c.owed = max(c.owed, stepsPerCall)
	}
}

func (c *cache) chargeFilters(rl *RootLedger, bytes int64) {
	rl.index.filtersWeight += bytes
	c.usedByFilters += bytes
	c.charge(bytes)
}

// weight leaves out the tail, the index and any running tallies.
func (rl *RootLedger) weight() int64 {
	if rl.longName != nil {
		return rootLedgerBytes + int64(unsafe.Sizeof(*rl.longName)) + int64(len(*rl.longName))
	}
	return rootLedgerBytes
}

func (c *cache) reweighRunning(r *runningTallies) {
	weight := int64(r.len())*tallyBytes + 4*int64(cap(r.native))
	c.charge(weight - r.weight)
	r.weight = weight
}

// setStored gives a root a new head and tail. No checkpoint may be adding to the old tail.
func (c *cache) setStored(rl *RootLedger, h head, tail store.TagSet) {
	old := rl.indexed()
	c.used -= old.runsWeight + old.filtersWeight + rl.tail.Load().Bytes()
	c.usedByFilters -= old.filtersWeight
	rl.index = nil
	rl.tail.Store(tail)
	c.charge(tail.Bytes())
	if h.indexed.rows == 0 {
		return
	}
	rl.index = &rootIndex{head: h, runsWeight: indexBytes + int64(cap(h.runs))*runBytes}
	var filters int64
	for _, r := range h.runs {
		rl.index.runsWeight += int64(len(r.filters)) * filterSlotBytes
		for _, f := range r.filters {
			filters += f.size()
		}
	}
	c.charge(rl.index.runsWeight)
	c.chargeFilters(rl, filters)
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
	for steps := 0; c.owed > 0 && steps < stepsPerCall && c.byHash.used > 0; steps++ {
		c.hand = c.hand%int(c.lastNumber) + 1
		rl := c.numbered(uint64(c.hand))
		if rl.ledger == nil {
			continue
		}
		c.owed--
		if !rl.used && !rl.isPending() && (c.crowded() || rl.indexed().filtersWeight > 0) {
			c.evict(rl)
		} else {
			rl.used = false
			for more := true; more && c.used > c.limit && c.usedByFilters > c.limit/2; {
				more = c.shedFilter(rl, rl.indexed().runs)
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
		case !rl.isPending():
			c.evict(rl)
		default:
			waiting = append(waiting, rl)
		}
	}
	c.retired = waiting
	if c.crowded() {
		c.owed = 2 * int(c.byHash.used)
	}
}
