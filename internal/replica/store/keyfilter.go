package store

import (
	"context"
	"hash/maphash"
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// missesBeforeFilter is how many reads of absent keys show that a prefix needs a filter.
	missesBeforeFilter = 32
	// A prefix with more keys or bytes than these gets no filter, so that a start never reads a long history.
	maxFilteredKeys  = 4 << 20
	maxFilteredBytes = 256 << 20

	minFilterKeys     = 16 << 10
	keysPerFilterWord = 4
)

// keyFilters answers most reads of absent keys from memory. Nearly every first effect of a root makes
// several, and Pebble asks each table that a recent checkpoint wrote.
//
// There is one Bloom filter for each first byte of a key. It is built in the background from the stored keys, and
// has every key that was set since. A full one gets a larger part beside it until it has been built again.
// Going without meanwhile would stall a busy group, since a build waits for the checkpoint that filled it.
type keyFilters struct {
	db *pebble.DB
	// commits is held during a commit and during a build, so that a filter misses no key.
	commits  sync.Mutex
	prefixes [256]struct {
		filter atomic.Pointer[keyFilter]
		misses atomic.Int64
	}

	ctx      context.Context
	cancel   context.CancelFunc
	building sync.WaitGroup
}

func newKeyFilters(db *pebble.DB) *keyFilters {
	f := &keyFilters{db: db}
	f.ctx, f.cancel = context.WithCancel(context.Background())
	return f
}

// close ends the builds, and waits for them.
func (f *keyFilters) close() {
	f.cancel()
	f.building.Wait()
}

// lacks reports that the store certainly does not have the key.
func (f *keyFilters) lacks(key []byte) bool {
	if len(key) == 0 {
		return false
	}
	filter := f.prefixes[key[0]].filter.Load()
	return filter != nil && !filter.mayHave(hashKey(key))
}

// noteMiss counts a read that Pebble had to answer with "absent".
func (f *keyFilters) noteMiss(key []byte) {
	if len(key) == 0 {
		return
	}
	if prefix := key[0]; f.prefixes[prefix].misses.Add(1) == missesBeforeFilter {
		f.building.Go(func() { f.build(prefix) })
	}
}

// add must be called, with commits held, before the key can be read.
func (f *keyFilters) add(key []byte) {
	if len(key) == 0 {
		return
	}
	first := key[0]
	prefix := &f.prefixes[first]
	filter := prefix.filter.Load()
	if filter == nil {
		return
	}
	if filter.add(hashKey(key)); filter.full() {
		larger := newKeyFilter(4 * filter.keys)
		larger.earlier = filter
		prefix.filter.Store(larger)
		if filter.earlier == nil {
			f.building.Go(func() { f.build(first) })
		}
	}
}

// build leaves errors to the reads that matter. The prefix then has no filter.
func (f *keyFilters) build(prefix byte) {
	f.commits.Lock()
	defer f.commits.Unlock()
	var filter *keyFilter
	defer func() { f.prefixes[prefix].filter.Store(filter) }()
	it, err := f.db.NewIter(&pebble.IterOptions{LowerBound: []byte{prefix}})
	if err != nil {
		return
	}
	var hashes []uint64
	bytes, complete := 0, true
	for more := it.First(); more && complete && it.Key()[0] == prefix; more = it.Next() {
		value := it.LazyValue()
		hashes, bytes = append(hashes, hashKey(it.Key())), bytes+value.Len()
		complete = len(hashes) <= maxFilteredKeys && bytes <= maxFilteredBytes && f.ctx.Err() == nil
	}
	if it.Close() != nil || !complete {
		return
	}
	filter = newKeyFilter(max(2*len(hashes), minFilterKeys))
	for _, hash := range hashes {
		filter.add(hash)
	}
}

var keySeed = maphash.MakeSeed()

func hashKey(key []byte) uint64 { return maphash.Bytes(keySeed, key) }

// keyFilter sets four bits of one word for each key. It has one writer and any number of readers.
type keyFilter struct {
	words []atomic.Uint64
	// keys counts those that set a new bit, so writing a key again does not fill the filter.
	keys int
	// earlier has the keys that came before, or is nil.
	earlier *keyFilter
}

func newKeyFilter(keys int) *keyFilter {
	return &keyFilter{words: make([]atomic.Uint64, keys/keysPerFilterWord)}
}

func (f *keyFilter) locate(hash uint64) (word *atomic.Uint64, mask uint64) {
	at, _ := bits.Mul64(hash, uint64(len(f.words)))
	return &f.words[at], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)
}

func (f *keyFilter) mayHave(hash uint64) bool {
	word, mask := f.locate(hash)
	return word.Load()&mask == mask || f.earlier != nil && f.earlier.mayHave(hash)
}

func (f *keyFilter) add(hash uint64) {
	if word, mask := f.locate(hash); word.Load()&mask != mask {
		word.Or(mask)
		f.keys++
	}
}

func (f *keyFilter) full() bool { return f.keys > len(f.words)*keysPerFilterWord }
