package authority

import (
	"container/heap"

	"github.com/rootfence/rootfence/internal/replica"
)

type timer struct {
	at  replica.Instant
	run func()
	// index is its place in the heap, or -1 once it has run or is cancelled.
	index int
}

// timers is a heap, soonest first.
type timers []*timer

func (t timers) Len() int           { return len(t) }
func (t timers) Less(i, j int) bool { return t[i].at < t[j].at }

func (t timers) Swap(i, j int) {
	t[i], t[j] = t[j], t[i]
	t[i].index, t[j].index = i, j
}

func (t *timers) Push(x any) { *t = append(*t, x.(*timer)) }

func (t *timers) Pop() any {
	end := len(*t) - 1
	last := (*t)[end]
	(*t)[end], *t, last.index = nil, (*t)[:end], -1
	return last
}

func (t *timers) add(at replica.Instant, run func()) *timer {
	added := &timer{at: at, run: run, index: len(*t)}
	heap.Push(t, added)
	return added
}

// hasRun is false for nil. It is not for a timer that has been cancelled.
func (t *timer) hasRun() bool { return t != nil && t.index < 0 }

// cancel spares the leader a wake-up. The timer may be nil.
func (t *timers) cancel(pending *timer) {
	if pending != nil && pending.index >= 0 {
		heap.Remove(t, pending.index)
	}
}

func (t timers) next() replica.Instant {
	if len(t) == 0 {
		return replica.Never
	}
	return t[0].at
}

func (t *timers) fire(now replica.Instant) {
	for t.next() <= now {
		heap.Pop(t).(*timer).run()
	}
}
