package sink

// hashIndex finds items by hashes that its user has made with permitSeed. It is one array, so a search waits for
// memory once, where Go's map waits up to four times in a cold cache. The zero value is empty.
//
// Invariant: at most half of the places are taken, and none is free between an item's home and the item.
type hashIndex[T any] struct {
	// places has a length that is 0 or a power of two.
	places []hashed[T]
	count  int
}

type hashed[T any] struct {
	hash uint64
	item *T
}

const (
	minPlaces = 16
	// keptPlaces is the size down to which an index shrinks after a burst.
	keptPlaces = 4096
)

// wrap returns a hash's home, or the place that a number past the end stands for.
func (x *hashIndex[T]) wrap(n uint64) uint64 { return n & uint64(len(x.places)-1) }

// find returns the item with that hash which matches, or nil.
func (x *hashIndex[T]) find(hash uint64, matches func(*T) bool) *T {
	if x.count == 0 {
		return nil
	}
	for at := x.wrap(hash); ; at = x.wrap(at + 1) {
		if h := x.places[at]; h.item == nil || h.hash == hash && matches(h.item) {
			return h.item
		}
	}
}

func (x *hashIndex[T]) add(hash uint64, item *T) {
	if x.count++; 2*x.count > len(x.places) {
		x.resize(max(2*len(x.places), minPlaces))
	}
	x.put(hashed[T]{hash, item})
}

func (x *hashIndex[T]) put(h hashed[T]) {
	at := x.wrap(h.hash)
	for x.places[at].item != nil {
		at = x.wrap(at + 1)
	}
	x.places[at] = h
}

func (x *hashIndex[T]) resize(places int) {
	old := x.places
	x.places = make([]hashed[T], places)
	for _, h := range old {
		if h.item != nil {
			x.put(h)
		}
	}
}

// remove takes an item that was added with that hash.
func (x *hashIndex[T]) remove(hash uint64, item *T) {
	gap := x.wrap(hash)
	for ; x.places[gap].item != item; gap = x.wrap(gap + 1) {
		if x.places[gap].item == nil {
			panic("sink: an index of permits has lost an item")
		}
	}
	for at := x.wrap(gap + 1); x.places[at].item != nil; at = x.wrap(at + 1) {
		// An item moves into the gap unless that would put it before its home.
		if x.wrap(at-x.places[at].hash) >= x.wrap(at-gap) {
			x.places[gap], gap = x.places[at], at
		}
	}
	x.places[gap] = hashed[T]{}
	if x.count--; len(x.places) > keptPlaces && 16*x.count < len(x.places) {
		x.resize(len(x.places) / 2)
	}
}
