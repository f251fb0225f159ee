package client

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/reason"
)

const (
	// A root is throttled once a group has refused its calls for throttleAfter, with no pause as long.
	// A stall or an election is over sooner.
	throttleAfter = time.Second
	// A throttled root may send callsPerServed for each call that was served, and one more every probeEvery.
	callsPerServed = 1.1
	probeEvery     = 100 * time.Millisecond
	// maxUnsent is the age of the oldest unsent call at which a group that does answer counts as behind.
	maxUnsent = 250 * time.Millisecond
)

var (
	errThrottled = reason.Overloaded.Errorf(
		"the cluster keeps refusing this root's calls as too many, so this one was not sent; slow down and try again")
	errBehind = reason.Overloaded.Errorf(
		"calls are made faster than the node takes them, so this one was not sent; slow down and try again")
)

// overload refuses, in the client, the calls that one group would refuse or serve too late.
// A refusal by a node costs it nearly half of what serving would, so unchecked excess displaces useful work.
type overload struct {
	// behind is set while calls queue for a stream that is moving.
	behind atomic.Bool
	// anyRefused lets the usual call skip the lock.
	anyRefused atomic.Bool

	mu      sync.Mutex
	refused map[ident.Root]*refusedRoot
}

// refusedRoot is a root that has had a call refused as OVERLOADED within the last throttleAfter.
type refusedRoot struct {
	firstRefused, lastRefused, lastProbe instant
	// credit is how many calls it may send.
	credit float64
}

// check returns why a new call of the root is not to be sent, or nil.
func (o *overload) check(root ident.Root, now instant) error {
	if o.behind.Load() {
		return errBehind
	}
	if !o.anyRefused.Load() {
		return nil
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	switch r := o.refused[root]; {
	case !r.recent(now) || !r.throttled():
	case r.credit >= 1:
		r.credit--
	case now-r.lastProbe >= probeEvery:
		r.lastProbe = now
	default:
		return errThrottled
	}
	return nil
}

func (r *refusedRoot) recent(now instant) bool { return r != nil && now-r.lastRefused < throttleAfter }

func (r *refusedRoot) throttled() bool { return r.lastRefused-r.firstRefused >= throttleAfter }

// note takes a node's answer to a call of the root.
func (o *overload) note(root ident.Root, refused bool, now instant) {
	if !refused && !o.anyRefused.Load() {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	switch r := o.refused[root]; {
	case refused && !r.recent(now):
		if o.refused == nil {
			o.refused = map[ident.Root]*refusedRoot{}
		}
		o.refused[root] = &refusedRoot{firstRefused: now, lastRefused: now}
		o.anyRefused.Store(true)
	case refused:
		r.lastRefused = now
	case r != nil && r.throttled():
		r.credit += callsPerServed
	}
}

// forget drops the roots that are no longer being refused.
func (o *overload) forget(now instant) {
	if !o.anyRefused.Load() {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	maps.DeleteFunc(o.refused, func(_ ident.Root, r *refusedRoot) bool { return !r.recent(now) })
	o.anyRefused.Store(len(o.refused) > 0)
}
