package authority

import (
	"slices"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/reason"
)

// A stop reads its root's whole manifest, and all of its earlier stops. Hundreds in one entry would keep the shard from
// its heartbeats, renewals and cuts. So only a few are planned or proposed at a time, and the roots take turns.
const (
	// maxStopsWeight bounds the carriers and earlier stops that the stops under way read, but for the last stop's.
	// It allows the largest root about a dozen stops in an entry. With fewer, a burst outlasts its calls.
	maxStopsWeight = 128 << 10
	// maxWaitingStops is for each root.
	maxWaitingStops = 4096
)

var errTooManyStops = reason.Overloaded.Errorf(
	"too many stops of this root's carriers are waiting; slow down and try again, or revoke the root")

// stopTurns is a window whose roots take turns.
type stopTurns struct {
	window  window
	waiting map[ident.Root][]windowed
}

func (t *stopTurns) isFull(root ident.Root) bool { return len(t.waiting[root]) >= maxWaitingStops }

// admit is that of a window, for a stop under the root.
func (t *stopTurns) admit(root ident.Root, weight int, start func(leave func())) {
	if t.waiting[root] = append(t.waiting[root], windowed{weight, start}); len(t.waiting[root]) == 1 {
		t.offerFirst(root)
	}
}

// offerFirst puts only a root's first stop in the window's queue.
func (t *stopTurns) offerFirst(root ident.Root) {
	first := t.waiting[root][0]
	t.window.admit(first.size, func(leave func()) {
		first.start(leave)
		if t.waiting[root] = slices.Delete(t.waiting[root], 0, 1); len(t.waiting[root]) > 0 {
			t.offerFirst(root)
		} else {
			delete(t.waiting, root)
		}
	})
}
