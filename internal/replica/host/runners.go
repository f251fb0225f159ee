package host

import (
	"context"
	"runtime"
	"runtime/pprof"
	"slices"
	"sync"
	"time"

	"github.com/rootfence/rootfence/internal/replica"
)

const (
	// Another runner is woken when the queue holds workPerRunner for each, or has not moved for that long.
	// What turns have put out leaves after as long too, even if the queue is never empty.
	workPerRunner = 500 * time.Microsecond
	// stuckAfter is when the timer looks at the queue, if nothing else does. Nobody waits for a task that is older.
	stuckAfter = 5 * time.Millisecond
	// maxSleep keeps the arithmetic of an actor that never wants to wake within range.
	maxSleep       = time.Hour
	maxIdleRunners = 16
)

// runners gives all of a node's actors their turns, on as few goroutines as the work allows.
//
// Waking a thread costs as much as checking a hundred effects, and a message or a sync wakes several. So one runner
// takes every turn that is due. Then it sends each peer one message, releases the replies, and writes the log once.
// See journal/one-round-for-each-node.md.
type runners struct {
	now     func() replica.Instant
	network Network
	life    context.Context
	// start runs a new runner, unless life has ended.
	start func(func())
	// processors bounds the runners that share work. More may run beside those that are stuck.
	processors int

	mu     sync.Mutex
	actors []*mailbox
	queue  []task
	// queuedWork is how long the queue should take, and movedAt when a runner last took from it or was woken.
	queuedWork, usualJob time.Duration
	movedAt              replica.Instant
	// awake leaves out the runner that waits for the disk.
	awake int
	idle  []chan struct{}
	// began has when each of the queue's tasks that are under way was taken, oldest first.
	began []replica.Instant

	// log has its turn after the others, if logDue, so that one sync serves them all.
	log    *mailbox
	logDue bool
	// holding says that frames or replies wait for a flush. They, or the log, have waited since heldAt.
	holding, flushing bool
	heldAt            replica.Instant
	replies           []func()

	// gathering has the actors that wait for the next round, with calls between them.
	gathering []*mailbox
	calls     int
	nextRound replica.Instant
	// usualWait is a moving average of how long the machine keeps a thread from running.
	usualWait time.Duration
	// preludes run before the next round. inPrelude says that some are under way, and that the round waits for them.
	preludes  []Prelude
	inPrelude bool

	// earliest is no later than any actor's wake time, or than the next round if an actor waits for that.
	earliest, timerAt replica.Instant
	timer             *time.Timer
}

// task is an actor's turn, or a job.
type task struct {
	actor *mailbox
	job   func()
	work  time.Duration
}

func newRunners(life context.Context, now func() replica.Instant, network Network, start func(func())) *runners {
	r := &runners{now: now, network: network, life: life, start: start, processors: runtime.GOMAXPROCS(0)}
	r.timer = time.AfterFunc(maxSleep, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.timerAt = replica.Never
		now := r.now()
		r.expire(now)
		r.arm(now)
		r.summon(now)
	})
	r.timerAt = replica.Never
	context.AfterFunc(life, func() {
		r.timer.Stop()
		r.runPreludes()
	})
	return r
}

func (r *runners) spawn(name string, step func() replica.Instant) *mailbox {
	m := &mailbox{runners: r, step: step, labels: pprof.WithLabels(r.life, pprof.Labels("actor", name))}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.actors = append(r.actors, m); name == replica.LogActor {
		r.log = m
	}
	r.schedule(m)
	r.summon(r.now())
	return m
}

func (r *runners) compute(job func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.push(task{job: job, work: r.usualJob})
	r.summon(r.now())
}

// hold asks for a flush, which also runs the reply if there is one.
func (r *runners) hold(reply func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if reply != nil {
		r.replies = append(r.replies, reply)
	}
	now := r.now()
	if !r.holding && !r.logDue {
		r.heldAt = now
	}
	r.holding = true
	r.summon(now)
}

// block is for a turn that waits for the disk. Meanwhile its runner does not count.
func (r *runners) block(wait func()) {
	r.mu.Lock()
	r.awake--
	now := r.now()
	r.arm(now)
	r.summon(now)
	r.mu.Unlock()
	defer func() {
		r.mu.Lock()
		r.awake, r.movedAt = r.awake+1, r.now()
		r.mu.Unlock()
	}()
	wait()
}

// The methods from here on need the mutex.

func (r *runners) push(t task) { r.queue, r.queuedWork = append(r.queue, t), r.queuedWork+t.work }

func (r *runners) schedule(m *mailbox) {
	switch {
	case m.scheduled:
		m.again = true
	case m != r.log:
		r.push(task{actor: m, work: m.usualTurn})
	case !r.holding:
		r.logDue, r.heldAt = true, r.now()
	default:
		r.logDue = true
	}
	m.scheduled = true
}

// expire queues the turns whose time has come.
func (r *runners) expire(now replica.Instant) {
	if now < r.earliest {
		return
	}
	switch {
	case !r.wantsRound() || now < r.nextRound:
	case len(r.preludes) > 0:
		r.inPrelude = true
		r.push(task{job: func() { r.beginRoundAfterPreludes(now) }})
	default:
		r.beginRound(now)
	}
	for _, m := range r.actors {
		if m.wakeAt <= now && !m.scheduled {
			r.schedule(m)
		}
	}
	r.findEarliest()
}

func (r *runners) findEarliest() {
	r.earliest = replica.Never
	if r.wantsRound() {
		r.earliest = r.nextRound
	}
	for _, m := range r.actors {
		if !m.scheduled {
			r.earliest = min(r.earliest, m.wakeAt)
		}
	}
}

func (r *runners) arm(now replica.Instant) {
	r.findEarliest()
	r.setTimer(r.earliest, now)
}

func (r *runners) setTimer(at, now replica.Instant) {
	if at != r.timerAt && r.life.Err() == nil {
		r.timerAt = at
		r.timer.Reset(min(at-now, maxSleep))
	}
}

// summon wakes a runner, if there is work that those who are awake will not get to soon.
func (r *runners) summon(now replica.Instant) {
	due := len(r.queue) > 0 || r.logDue || r.holding && !r.flushing || r.earliest <= now
	behind := r.queuedWork > time.Duration(r.awake)*workPerRunner && r.awake < r.processors
	if !due {
		return
	}
	r.setTimer(min(r.timerAt, now+stuckAfter), now)
	if r.awake > r.stuck(now) && !behind && now-r.movedAt < workPerRunner {
		return
	}
	r.awake, r.movedAt = r.awake+1, now
	if last := len(r.idle) - 1; last >= 0 {
		signal(r.idle[last])
		r.idle = r.idle[:last]
	} else {
		r.start(r.run)
	}
}

// stuck counts the runners that are awake, and will not come back to the queue soon.
func (r *runners) stuck(now replica.Instant) (n int) {
	for n < len(r.began) && now-r.began[n] >= stuckAfter {
		n++
	}
	return n
}

// run is a runner's goroutine.
func (r *runners) run() {
	wake := make(chan struct{}, 1)
	defer context.AfterFunc(r.life, func() { signal(wake) })()
	r.mu.Lock()
	defer r.mu.Unlock()
	for r.life.Err() == nil {
		now := r.now()
		r.expire(now)
		release := len(r.queue) == 0 || now-r.heldAt > workPerRunner
		switch {
		case release && r.holding && !r.flushing:
			r.flush()
		case release && r.logDue:
			r.logDue = false
			r.take(task{actor: r.log}, now)
			r.heldAt = 0 // Acknowledgements go ahead of the turns that the sync has caused.
		case len(r.queue) > 0:
			next := r.queue[0]
			r.queue, r.queuedWork = slices.Delete(r.queue, 0, 1), r.queuedWork-next.work
			r.began = append(r.began, now)
			r.take(next, now)
			at := slices.Index(r.began, now)
			r.began = slices.Delete(r.began, at, at+1)
		default:
			r.awake--
			if r.arm(now); len(r.idle) >= maxIdleRunners {
				return
			}
			r.idle = append(r.idle, wake)
			r.unlocked(func() { <-wake })
		}
	}
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (r *runners) unlocked(do func()) {
	r.mu.Unlock()
	defer r.mu.Lock()
	do()
}

func (r *runners) take(t task, began replica.Instant) {
	r.movedAt = began
	m := t.actor
	if m == nil {
		r.unlocked(t.job)
		r.usualJob = average(r.usualJob, r.now()-began)
		return
	}
	m.begin()
	var wake, now replica.Instant
	r.unlocked(func() {
		pprof.SetGoroutineLabels(m.labels)
		wake, now = m.turn(began, r.now)
		pprof.SetGoroutineLabels(r.life)
	})
	if m.end(now-began) || wake <= now {
		r.schedule(m)
	} else {
		m.wakeAt, r.earliest = wake, min(r.earliest, wake)
	}
}

// flush runs on one runner at a time, so that replies keep their order.
func (r *runners) flush() {
	replies := r.replies
	r.replies, r.holding, r.flushing = nil, false, true
	r.unlocked(func() {
		r.network.Flush()
		for _, reply := range replies {
			reply()
		}
	})
	r.flushing = false
}
