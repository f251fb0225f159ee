package load

import (
	"container/heap"
	"context"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"github.com/rootfence/rootfence/internal/dev/drill/record"
)

// tick is the least that a pacing goroutine sleeps. Whatever falls due in it is
// sent together, which costs less than a wake-up for each.
const tick = 200 * time.Microsecond

// timers runs short tasks at their times, on a few goroutines. Once its context
// has ended, every task runs at once.
type timers struct {
	queues  []*timerQueue
	running sync.WaitGroup
}

type timerQueue struct {
	mu     sync.Mutex
	tasks  tasks
	closed bool
	// earlier says that the first task has changed.
	earlier chan struct{}
}

type task struct {
	at  record.Time
	run func()
}

type tasks []task

func (t tasks) Len() int           { return len(t) }
func (t tasks) Less(i, j int) bool { return t[i].at < t[j].at }
func (t tasks) Swap(i, j int)      { t[i], t[j] = t[j], t[i] }
func (t *tasks) Push(x any)        { *t = append(*t, x.(task)) }

// Pop returns nothing, and push does without Push. An interface value would be allocated under the queue's lock.
func (t *tasks) Pop() any {
	last := len(*t) - 1
	(*t)[last], *t = task{}, (*t)[:last]
	return nil
}

func (t *tasks) push(next task) {
	*t = append(*t, next)
	heap.Fix(t, len(*t)-1)
}

func newTimers(ctx context.Context, clock *record.Record) *timers {
	a := new(timers)
	// In an overload most calls are retries, and these goroutines make their system calls.
	for range runtime.GOMAXPROCS(0) {
		p := &timerQueue{earlier: make(chan struct{}, 1)}
		a.queues = append(a.queues, p)
		a.running.Go(func() { p.run(ctx, clock) })
	}
	return a
}

func (a *timers) wait() { a.running.Wait() }

// lockOne takes a queue that is free, if there is one. On a busy machine, a wait for a lock takes milliseconds.
func (a *timers) lockOne() *timerQueue {
	first := rand.IntN(len(a.queues))
	for i := range a.queues {
		if p := a.queues[(first+i)%len(a.queues)]; p.mu.TryLock() {
			return p
		}
	}
	a.queues[first].mu.Lock()
	return a.queues[first]
}

func (a *timers) add(at record.Time, run func()) {
	p := a.lockOne()
	closed, first := p.closed, len(p.tasks) == 0 || at < p.tasks[0].at
	if !closed {
		p.tasks.push(task{at, run})
	}
	p.mu.Unlock()
	if closed {
		run()
	} else if first {
		select {
		case p.earlier <- struct{}{}:
		default:
		}
	}
}

func (p *timerQueue) run(ctx context.Context, clock *record.Record) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for ctx.Err() == nil {
		timer.Reset(max(p.runUntil(clock.Now())-clock.Now(), tick))
		select {
		case <-timer.C:
		case <-p.earlier:
		case <-ctx.Done():
		}
	}
	p.mu.Lock()
	p.closed = true
	p.mu.Unlock()
	p.runUntil(record.Never)
}

// runUntil runs the tasks that are due by now, and returns when the next one is.
func (p *timerQueue) runUntil(now record.Time) record.Time {
	for {
		p.mu.Lock()
		next := record.Never
		if len(p.tasks) > 0 {
			next = p.tasks[0].at
		}
		if len(p.tasks) == 0 || next > now {
			p.mu.Unlock()
			return next
		}
		due := p.tasks[0]
		heap.Pop(&p.tasks)
		p.mu.Unlock()
		due.run()
	}
}
