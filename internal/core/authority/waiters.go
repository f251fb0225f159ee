package authority

import (
	"slices"
	"time"

	"github.com/rootfence/rootfence/ident"
)

// waiter is a request that waits for some revokes.
type waiter struct {
	// reached says whether it need not wait for a revoke in that state.
	reached func(revokeState) bool
	left    int
	done    func()
	timeout *timer
}

func hasAnswer(s revokeState) bool { return s.acknowledged() || s == final }

func isFinal(s revokeState) bool { return s == final }

// await calls done once: when the revokes of all the roots have reached a state, or after the wait.
func (r *revoker) await(roots []ident.Root, reached func(revokeState) bool, wait time.Duration, done func()) {
	w := &waiter{reached: reached, done: done}
	for _, root := range roots {
		v := r.revokes[root]
		if wait > 0 && (v != nil && !reached(v.state) || v == nil && !r.root(root).Final) {
			r.waiters[root] = append(r.waiters[root], w)
			w.left++
		}
	}
	if w.left == 0 {
		done()
		return
	}
	w.timeout = r.after(wait, func() {
		for _, root := range roots {
			r.keepWaiters(root, slices.DeleteFunc(r.waiters[root], func(other *waiter) bool { return other == w }))
		}
		done()
	})
}

func (r *revoker) keepWaiters(root ident.Root, waiters []*waiter) {
	if len(waiters) == 0 {
		delete(r.waiters, root)
	} else {
		r.waiters[root] = waiters
	}
}

// wake answers the requests for which this revoke was the last.
func (r *revoker) wake(v *revoke) {
	var waiting, answered []*waiter
	for _, w := range r.waiters[v.root] {
		if !w.reached(v.state) {
			waiting = append(waiting, w)
		} else if w.left--; w.left == 0 {
			answered = append(answered, w)
		}
	}
	r.keepWaiters(v.root, waiting)
	for _, w := range answered {
		r.timers.cancel(w.timeout)
		w.done()
	}
}
