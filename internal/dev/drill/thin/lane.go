package thin

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/reason"
)

var errNoCaller = reason.Unavailable.Errorf("no caller had a free connection in time")

// lane matches calls with the connections of some callers. The connection that has been free longest goes first.
type lane struct {
	protocol Protocol

	mu sync.Mutex
	// One of these is always empty.
	free    []*link
	waiting []*Call
	closed  bool

	waited atomic.Int64
}

func popFront[T any](queue *[]*T) *T {
	first := (*queue)[0]
	(*queue)[0], *queue = nil, (*queue)[1:]
	return first
}

func (l *lane) submit(call *Call) {
	for {
		l.mu.Lock()
		if l.closed {
			l.mu.Unlock()
			call.Done(Answer{}, errNoCaller)
			return
		}
		if len(l.free) == 0 {
			l.waiting = append(l.waiting, call)
			l.mu.Unlock()
			l.waited.Add(1)
			return
		}
		next := popFront(&l.free)
		next.toWrite.Fetch()
		if next.multiplexed && next.isOpen() {
			l.free = append(l.free, next)
		}
		l.mu.Unlock()
		if next.send(call) {
			return
		}
	}
}

// offer takes a connection that has become free.
func (l *lane) offer(free *link) {
	l.mu.Lock()
	var calls []*Call
	switch {
	case len(l.waiting) == 0:
		l.free = append(l.free, free)
	case free.multiplexed:
		calls, l.waiting, l.free = l.waiting, nil, append(l.free, free)
	default:
		calls = []*Call{popFront(&l.waiting)}
	}
	l.mu.Unlock()
	for _, call := range calls {
		if call.leaveQueue(); !free.send(call) {
			l.submit(call)
		}
	}
}

// expire ends the waiting calls whose time is up or, once the pool has stopped, all calls from now on.
func (l *lane) expire(now time.Time, stopped bool) {
	var expired []*Call
	l.mu.Lock()
	l.closed = stopped
	l.waiting = slices.DeleteFunc(l.waiting, func(call *Call) bool {
		over := stopped || now.After(call.deadline)
		if over {
			expired = append(expired, call)
		}
		return over
	})
	l.mu.Unlock()
	for _, call := range expired {
		call.leaveQueue()
		call.Done(Answer{}, errNoCaller)
	}
}
