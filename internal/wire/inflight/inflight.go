// Package inflight bounds the external effects that one process has under way for one service.
//
// No root may have more than a quarter of the places, or more than are free, so runaway ones leave room for the rest.
package inflight

import (
	"sync"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/base/share"
	"github.com/rootfence/rootfence/reason"
)

// maxOfRoot keeps the share of a runaway root small, however many places there are.
const maxOfRoot = 1 << 12

var (
	errFull = reason.Overloaded.Errorf(
		"too many effects are waiting for this service's upstream, for this root or in all; slow down and try again")
	errClosed = reason.Unavailable.Errorf("this node is stopping; try another node")
)

// Places is a set of places for effects. It is safe for concurrent use.
type Places struct {
	limit int

	mu      sync.Mutex
	closed  bool
	taken   int
	byRoot  share.Counts
	running sync.WaitGroup
}

// New returns that many places.
func New(limit int) *Places { return &Places{limit: limit} }

// Enter takes a place, or refuses at once.
func (p *Places) Enter(carrier ident.Carrier) error {
	root := share.KeyOf(carrier.Birth)
	p.mu.Lock()
	defer p.mu.Unlock()
	switch own := p.byRoot.Of(root); {
	case p.closed:
		return errClosed
	case own >= min(p.limit/4, maxOfRoot) || !share.Fits(1, own, p.taken, p.limit):
		return errFull
	}
	p.taken++
	p.byRoot.Raise(root)
	p.running.Add(1)
	return nil
}

// Leave gives back the place that Enter took.
func (p *Places) Leave(carrier ident.Carrier) {
	root := share.KeyOf(carrier.Birth)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.taken--
	p.byRoot.Lower(root)
	p.running.Done()
}

// Close lets no more effects enter, and returns once all have left.
func (p *Places) Close() {
	p.mu.Lock()
	p.closed = true
	p.mu.Unlock()
	p.running.Wait()
}
