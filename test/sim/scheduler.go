package sim

import (
	"container/heap"
	"iter"
	"math/bits"
	"math/rand/v2"
	"time"
)

// scheduler owns simulated time and all chance. It runs events one at a time,
// by time and then in the order in which they were scheduled.
type scheduler struct {
	now    time.Duration
	random *rand.Rand
	queue  eventQueue
	events uint64

	// running is the task that has the thread, and stops ends each task.
	running *task
	stops   []func()
}

type event struct {
	at       time.Duration
	sequence uint64
	run      func()
}

type eventQueue []*event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(x any)   { *q = append(*q, x.(*event)) }

func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].sequence < q[j].sequence
}

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

func (s *scheduler) at(at time.Duration, run func()) {
	s.events++
	heap.Push(&s.queue, &event{max(at, s.now), s.events, run})
}

func (s *scheduler) after(delay time.Duration, run func()) { s.at(s.now+delay, run) }

func (s *scheduler) runNext() {
	next := heap.Pop(&s.queue).(*event)
	s.now = next.at
	next.run()
}

// task is a coroutine, so that a client reads as straight-line code. It runs
// only inside an event, and never beside anything else.
type task struct {
	next  func() (struct{}, bool)
	yield func(struct{}) bool
}

// stopped unwinds a task that the run has outlived.
type stopped struct{}

func (s *scheduler) spawn(body func()) {
	t := &task{}
	var stop func()
	t.next, stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if cause := recover(); cause != nil && cause != (stopped{}) {
				panic(cause)
			}
		}()
		t.yield = yield
		body()
	})
	s.stops = append(s.stops, stop)
	s.after(0, func() { s.resume(t) })
}

func (s *scheduler) resume(t *task) {
	s.running = t
	t.next()
}

// suspend parks the running task until an event calls wake. Later calls do nothing.
func (s *scheduler) suspend(arrange func(wake func())) {
	t, woken := s.running, false
	arrange(func() {
		if !woken {
			woken = true
			s.resume(t)
		}
	})
	if !t.yield(struct{}{}) {
		panic(stopped{})
	}
}

func (s *scheduler) sleep(d time.Duration) {
	s.suspend(func(wake func()) { s.after(d, wake) })
}

// await looks at a condition at each interval, and reports whether it held within the limit.
func (s *scheduler) await(interval, limit time.Duration, holds func() bool) bool {
	for end := s.now + limit; !holds(); s.sleep(interval) {
		if s.now >= end {
			return false
		}
	}
	return true
}

// every starts a task that runs body at about that interval, for the rest of the run.
func (s *scheduler) every(interval time.Duration, body func()) {
	s.spawn(func() {
		for {
			s.sleep(s.between(interval/2, 2*interval))
			body()
		}
	})
}

func (s *scheduler) stopTasks() {
	for _, stop := range s.stops {
		stop()
	}
}

func (s *scheduler) chance(p float64) bool { return p > 0 && s.random.Float64() < p }

// between draws a duration whose order of magnitude is uniform, so that short and long ones are both common.
func (s *scheduler) between(low, high time.Duration) time.Duration {
	low <<= s.random.IntN(max(1, bits.Len64(uint64(high/low))-1))
	return low + time.Duration(s.random.Int64N(int64(min(3*low, high)-low)+1))
}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }
