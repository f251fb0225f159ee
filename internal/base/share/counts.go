package share

import "hash/maphash"

// Counts has a count for each key, and takes memory only for those above zero. Keys must be uniform, as KeyOf's are.
// It is one array without pointers, so a change waits for memory once, where a map by string waits up to five times.
// The zero value is empty.
//
// Invariant: at most half of the places are taken, and none is free between a key's home and the key.
type Counts struct {
	// places has a length that is 0 or a power of two. A free one has the count 0.
	places []counted
	keys   int
}

type counted struct {
	key   uint64
	count int
}

const (
	minPlaces = 16
	// keptPlaces is the size down to which Counts shrinks after a burst.
	keptPlaces = 8192
)

var seed = maphash.MakeSeed()

// KeyOf returns a key for a name. Nobody can choose two names that share one, and chance does so once in 2^64.
func KeyOf[Name ~string](name Name) uint64 { return maphash.String(seed, string(name)) }

// wrap returns a key's home, or the place that a number past the end stands for.
func (c *Counts) wrap(n uint64) uint64 { return n & uint64(len(c.places)-1) }

// placeOf returns the place that has the key, or else the free one that would.
func (c *Counts) placeOf(key uint64) uint64 {
	at := c.wrap(key)
	for c.places[at].count != 0 && c.places[at].key != key {
		at = c.wrap(at + 1)
	}
	return at
}

// Of returns the key's count.
func (c *Counts) Of(key uint64) int {
	if c.keys == 0 {
		return 0
	}
	return c.places[c.placeOf(key)].count
}

// Raise adds one to the key's count.
func (c *Counts) Raise(key uint64) {
	if 2*c.keys >= len(c.places) {
		c.resize(max(2*len(c.places), minPlaces))
	}
	place := &c.places[c.placeOf(key)]
	if place.count++; place.count == 1 {
		place.key, c.keys = key, c.keys+1
	}
}

// Lower takes one from the key's count, unless that is zero.
func (c *Counts) Lower(key uint64) {
	if c.keys == 0 {
		return
	}
	switch at := c.placeOf(key); c.places[at].count {
	case 0:
	case 1:
		c.free(at)
	default:
		c.places[at].count--
	}
}

func (c *Counts) free(gap uint64) {
	for at := c.wrap(gap + 1); c.places[at].count != 0; at = c.wrap(at + 1) {
		// A key moves into the gap unless that would put it before its home.
		if c.wrap(at-c.places[at].key) >= c.wrap(at-gap) {
			c.places[gap], gap = c.places[at], at
		}
	}
	c.places[gap] = counted{}
	if c.keys--; len(c.places) > keptPlaces && 16*c.keys < len(c.places) {
		c.resize(len(c.places) / 2)
	}
}

func (c *Counts) resize(places int) {
	old := c.places
	c.places = make([]counted, places)
	for _, place := range old {
		if place.count != 0 {
			c.places[c.placeOf(place.key)] = place
		}
	}
}
