package client

import (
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
	// A throttled root may send 11 calls for each 10 that were served, and one more every probeEvery.
	creditPerServed = 11
	creditPerCall   = 10
	probeEvery      = 100 * time.Millisecond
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
// A node must decode, check and answer a call even to refuse it, so excess that is sent displaces useful work.
type overload struct {
	// behind is set while calls queue for a stream that is moving.
	behind atomic.Bool
	// refused has a *refusedRoot for each ident.Root. It changes only under the group's lock. Senders
	// read it without one, since those that queue for a lock are woken one at a time.
	refused sync.Map
	// refusedRoots counts them, which lets the usual call skip the search.
	refusedRoots atomic.Int64
}

// refusedRoot is a root that has lately had a call refused as OVERLOADED. Its times are instants.
type refusedRoot struct {
	firstRefused           instant
	lastRefused, lastProbe atomic.Int64
	credit                 atomic.Int64
}

// find returns nil unless the root has been refused within the last throttleAfter.
func (o *overload) find(root ident.Root, now instant) *refusedRoot {
	if o.refusedRoots.Load() == 0 {
		return nil
	}
	if r, ok := o.refused.Load(root); ok && r.(*refusedRoot).recent(now) {
		return r.(*refusedRoot)
	}
	return nil
}

func (r *refusedRoot) recent(now instant) bool {
	return now-instant(r.lastRefused.Load()) < throttleAfter
}

func (r *refusedRoot) throttled() bool {
	return r != nil && instant(r.lastRefused.Load())-r.firstRefused >= throttleAfter
}

// check returns why a new call of the root is not to be sent, or nil. Senders that race may overdraw a little.
func (o *overload) check(root ident.Root, now instant) error {
	if o.behind.Load() {
		return errBehind
	}
	switch r := o.find(root, now); {
	case !r.throttled():
	case r.credit.Load() >= creditPerCall:
		r.credit.Add(-creditPerCall)
	case now-instant(r.lastProbe.Load()) >= probeEvery:
		r.lastProbe.Store(int64(now))
	default:
		return errThrottled
	}
	return nil
}

// note takes a node's answer to a call of the root.
func (o *overload) note(root ident.Root, refused bool, now instant) {
	switch r := o.find(root, now); {
	case refused && r == nil:
		r = &refusedRoot{firstRefused: now}
		r.lastRefused.Store(int64(now))
		if _, replaced := o.refused.Swap(root, r); !replaced {
			o.refusedRoots.Add(1)
		}
	case refused:
		r.lastRefused.Store(int64(now))
	case r.throttled():
		r.credit.Add(creditPerServed)
	}
}

// forget drops the roots that are no longer being refused.
func (o *overload) forget(now instant) {
	o.refused.Range(func(root, r any) bool {
		if !r.(*refusedRoot).recent(now) {
			o.refused.Delete(root)
			o.refusedRoots.Add(-1)
		}
		return true
	})
}
