package toolserver

import (
	"errors"
	"sync"

	"github.com/rootfence/rootfence/ident"
)

// A failed read's spare lasts until its carrier's next fence, and counts against its root's open permits.
// To end it sooner would uncover a helper, and to end its process would cost live carriers their state.
// So a root with too many is refused the reads that could add one, and keeps room for its tools' calls.

const (
	// maxLastingSpares is half of the permits that a root may have open at one partition of a sink.
	maxLastingSpares = 4096
	// maxReplacingSpares is the bound for a carrier that has such a spare, which its next one usually replaces.
	maxReplacingSpares = maxLastingSpares + maxLastingSpares/4
)

var errTooManyFailedReads = errors.New(
	"too many of the root's carriers keep one for a read that has failed; move the work to a new root")

// lastingSpares counts those spares by carrier, and by the carrier's first root.
type lastingSpares struct {
	mu        sync.Mutex
	ofRoot    map[ident.Root]int
	ofCarrier map[ident.Carrier]int
}

func (l *lastingSpares) add(carrier ident.Carrier, n int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ofRoot == nil {
		l.ofRoot, l.ofCarrier = map[ident.Root]int{}, map[ident.Carrier]int{}
	}
	if l.ofRoot[carrier.Birth] += n; l.ofRoot[carrier.Birth] == 0 {
		delete(l.ofRoot, carrier.Birth)
	}
	if l.ofCarrier[carrier] += n; l.ofCarrier[carrier] == 0 {
		delete(l.ofCarrier, carrier)
	}
}

func (l *lastingSpares) hasRoom(carrier ident.Carrier) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ofCarrier[carrier] > 0 {
		return l.ofRoot[carrier.Birth] < maxReplacingSpares
	}
	return l.ofRoot[carrier.Birth] < maxLastingSpares
}
