package authority

import (
	"container/heap"

	"github.com/rootfence/rootfence/internal/replica"
)

type timer struct {
	at  replica.Instant
	run func()
}

// timers is a heap, soonest first.
type timers []timer

func (t timers) Len() int           { return len(t) }
func (t timers) Less(i, j int) bool { return t[i].at < t[j].at }
func (t timers) Swap(i, j int)      { t[i], t[j] = t[j], t[i] }
func (t *timers) Push(x any)        { *t = append(*t, x.(timer)) }

func (t *timers) Pop() any {
	end := len(*t) - 1
	last := (*t)[end]
	(*t)[end], *t = timer{}, (*t)[:end]
	return last
}

func (t *timers) fire(now replica.Instant) {
	for len(*t) > 0 && (*t)[0].at <= now {
		heap.Pop(t).(timer).run()
	}
}
