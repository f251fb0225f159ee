// Package onloop runs an ordinary handler on an edge's loop, as a coroutine.
//
// The handler's code is the same as anywhere else. Where it would wait for a sink or an upstream, it suspends itself,
// and the loop goes on with it once the answer has come, so no other thread wakes. Before anything else that may take
// time it calls Leave, and then goes on from that very line on a goroutine that may block.
//
// Invariants:
//   - A call runs only while its loop waits for it, until it has left. It never returns to a loop.
//   - A call leaves at the wait itself, and holds no lock then. No earlier check may vouch that it will not wait,
//     since the process can be paused between the two.
//   - While a call is on its loop, no other goroutine may pass its context to From or Leave.
package onloop

import (
	"context"
	"iter"
	"sync/atomic"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/base/readloop"
)

// maxIdle bounds the coroutines that a loop keeps for their grown stacks.
const maxIdle = 1024

// Handler is the work of one call.
type Handler interface {
	// Serve is the coroutine. It must not panic.
	Serve()
	// Ended or Left runs once, on the loop. After Left, some other goroutine must call Finish.
	Ended()
	Left()
	// Ask makes one attempt at an admission or a settlement, for Serve. It does not keep the call.
	Ask(*apiv1.SinkCall) (*apiv1.SinkAnswer, error)
	// HasSettings reports, without waiting, that the settings have every change so far.
	HasSettings() bool
}

// Call is one run of a handler. The zero value is ready for Start.
type Call struct {
	Handler
	// BeforeLeaving, if set, runs on the loop before the call leaves, to let go of the loop's wires.
	BeforeLeaving func()

	runners *Runners
	runner  *runner
	step    func()
	onLoop  atomic.Bool
}

// Runners has the coroutines of one loop, whose goroutine alone may use it.
type Runners struct {
	Loop readloop.Loop
	idle []*runner
	// gathered has the steps that wait for Flush.
	gathered []func()
}

// pause is why a coroutine gives way.
type pause uint8

const (
	waits pause = iota + 1
	leaves
	ends
)

type runner struct {
	handler Handler
	next    func() (pause, bool)
	yield   func(pause) bool
	stop    func()
}

func (rs *Runners) take() (r *runner) {
	if last := len(rs.idle) - 1; last >= 0 {
		r, rs.idle = rs.idle[last], rs.idle[:last]
		return r
	}
	r = new(runner)
	r.next, r.stop = iter.Pull(func(yield func(pause) bool) {
		r.yield = yield
		for more := true; more; more = yield(ends) {
			r.handler.Serve()
			r.handler = nil
		}
	})
	return r
}

// Gather keeps a step for Flush. A system call drives the handler's code out of the processor's caches, so the calls
// of one pass first all run that code, and then all make their system calls. See journal/flat-proxied-calls.md.
func (rs *Runners) Gather(step func()) { rs.gathered = append(rs.gathered, step) }

// Gathered returns how many steps wait.
func (rs *Runners) Gathered() int { return len(rs.gathered) }

// Flush takes those steps, and any that they gather. The loop must call it before it waits.
func (rs *Runners) Flush() {
	for i := 0; i < len(rs.gathered); i++ {
		rs.gathered[i]()
	}
	clear(rs.gathered)
	rs.gathered = rs.gathered[:0]
}

// Stop ends the idle coroutines.
func (rs *Runners) Stop() {
	rs.Flush()
	for _, r := range rs.idle {
		r.stop()
	}
	rs.idle = nil
}

// Start runs the handler until it first waits. It is for the loop's goroutine.
func (c *Call) Start(rs *Runners, h Handler) {
	c.ready(rs, h)
	c.run()
}

// StartAtFlush is Start as a gathered step.
func (c *Call) StartAtFlush(rs *Runners, h Handler) {
	c.ready(rs, h)
	rs.Gather(c.step)
}

func (c *Call) ready(rs *Runners, h Handler) {
	c.Handler, c.runners, c.runner, c.step = h, rs, rs.take(), c.run
	c.runner.handler = h
	c.onLoop.Store(true)
}

func (c *Call) run() {
	if !c.onLoop.Load() {
		return
	}
	switch why, _ := c.runner.next(); why {
	case waits:
	case leaves:
		c.Evict()
	case ends:
		if c.onLoop.Store(false); len(c.runners.idle) < maxIdle {
			c.runners.idle = append(c.runners.idle, c.runner)
		} else {
			c.runner.stop()
		}
		c.Ended()
	}
}

// Evict takes a call that waits off its loop, unless it has ended or left. It is for the loop's goroutine.
func (c *Call) Evict() {
	if !c.onLoop.Load() {
		return
	}
	if c.BeforeLeaving != nil {
		c.BeforeLeaving()
	}
	c.onLoop.Store(false)
	c.Left()
}

// Finish runs the rest of a call that has left.
func (c *Call) Finish() {
	c.runner.next()
	c.runner.stop()
}

// Loop returns the loop on which the call began.
func (c *Call) Loop() readloop.Loop { return c.runners.Loop }

// Wake ends a Suspend. Any goroutine may call it, at any time. It also accepts nil.
func (c *Call) Wake() {
	if c.IsOnLoop() {
		c.runners.Loop.Post(c.step)
	}
}

// The methods below are for the handler's coroutine.

// IsOnLoop reports that the call must not block. It also accepts nil.
func (c *Call) IsOnLoop() bool { return c != nil && c.onLoop.Load() }

// Suspend returns after a Wake, which may be an old one, or once the call has left.
func (c *Call) Suspend() {
	if c.IsOnLoop() {
		c.runner.yield(waits)
	}
}

// GiveWay comes before a system call. It returns within the same pass, or once the call has left. It also accepts nil.
func (c *Call) GiveWay() {
	if c.IsOnLoop() {
		c.runners.Gather(c.step)
		c.runner.yield(waits)
	}
}

// Await returns once the channel is closed, on the loop or off it. Whoever closes it must then call Wake.
func (c *Call) Await(done <-chan struct{}) {
	for c.IsOnLoop() {
		select {
		case <-done:
			return
		default:
			c.Suspend()
		}
	}
	<-done
}

// Leave returns on a goroutine that may block. It also accepts nil.
func (c *Call) Leave() {
	if c.IsOnLoop() {
		c.runner.yield(leaves)
	}
}

type contextKey struct{}

// NewContext returns a context for the call's handler. With nil it returns ctx.
func NewContext(ctx context.Context, c *Call) context.Context {
	if c == nil {
		return ctx
	}
	return context.WithValue(ctx, contextKey{}, c)
}

// From returns the context's call while that is on its loop, and otherwise nil.
func From(ctx context.Context) *Call {
	if c, _ := ctx.Value(contextKey{}).(*Call); c.IsOnLoop() {
		return c
	}
	return nil
}

// Leave is that of the context's call, if it has one.
func Leave(ctx context.Context) { From(ctx).Leave() }
