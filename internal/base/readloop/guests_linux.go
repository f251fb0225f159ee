package readloop

import (
	"container/list"
	"sync"
)

// guestsPerRound of each kind take up to a tick.
var guestsPerRound = [guestCount]int{Request: 8, Handshake: 1}

// guests are goroutines that wait for a loop's rounds before they do costly work. Thousands that were all ready to
// run would leave the loop almost no time, even to refuse.
type guests struct {
	mu sync.Mutex
	// mustWait says that the last round left a backlog of sockets, or any guest.
	mustWait bool
	// waiting has a channel for each, the next one first, which is closed to release it.
	waiting [guestCount]list.List
}

// AwaitRound returns at once unless the socket's loop has more than it can read. Then a few return in each round.
// It also returns when gone is closed.
func (s *Socket) AwaitRound(kind Guest, gone <-chan struct{}) {
	g := &s.loop().guests
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.mustWait {
		return
	}
	released := make(chan struct{})
	place := g.waiting[kind].PushBack(released)
	if kind == Handshake {
		g.waiting[kind].MoveToFront(place)
	}
	g.mu.Unlock()
	select {
	case <-released:
	case <-gone:
	}
	g.mu.Lock()
	g.waiting[kind].Remove(place)
}

// release ends a round, and returns how many guests still wait.
func (g *guests) release(backlog bool) (left int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for kind := range g.waiting {
		waiting := &g.waiting[kind]
		for range min(waiting.Len(), guestsPerRound[kind]) {
			close(waiting.Remove(waiting.Front()).(chan struct{}))
		}
		left += waiting.Len()
	}
	g.mustWait = backlog || left > 0
	return left
}
