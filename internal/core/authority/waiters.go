package authority

import (
	"slices"
	"time"

	"github.com/rootfence/rootfence/ident"
)

// waiter is a request that waits for some revokes.
type waiter struct {
	roots []ident.Root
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
	r.awaitAllBut(0, roots, reached, wait, done)
}

// awaitAny is await for the first of the roots.
func (r *revoker) awaitAny(roots []ident.Root, reached func(revokeState) bool, wait time.Duration, done func()) {
	r.awaitAllBut(len(roots)-1, roots, reached, wait, done)
}

func (r *revoker) awaitAllBut(
	spared int, roots []ident.Root, reached func(revokeState) bool, wait time.Duration, done func(),
) {
	roots = slices.DeleteFunc(slices.Clone(roots), func(root ident.Root) bool {
		v := r.revokes[root]
		return v != nil && reached(v.state) || v == nil && r.root(root).Final
	})
	w := &waiter{roots: roots, reached: reached, left: len(roots) - spared, done: done}
	if wait == 0 || w.left <= 0 {
		done()
		return
	}
	for _, root := range roots {
		r.waiters[root] = append(r.waiters[root], w)
	}
	w.timeout = r.after(wait, func() { r.answer(w) })
}

func (r *revoker) answer(w *waiter) {
	for _, root := range w.roots {
		r.keepWaiters(root, slices.DeleteFunc(r.waiters[root], func(other *waiter) bool { return other == w }))
	}
	w.done()
}

func (r *revoker) keepWaiters(root ident.Root, waiters []*waiter) {
	if len(waiters) == 0 {
		delete(r.waiters, root)
	} else {
		r.waiters[root] = waiters
	}
}

// wake finds the requests for which this revoke was the last.
func (r *revoker) wake(v *revoke) {
	var waiting []*waiter
	for _, w := range r.waiters[v.root] {
		if !w.reached(v.state) {
			waiting = append(waiting, w)
		} else if w.left--; w.left == 0 {
			r.timers.cancel(w.timeout)
			r.woken = append(r.woken, w)
		}
	}
	r.keepWaiters(v.root, waiting)
}

// answerWoken runs once all the revokes of a step or a command are up to date.
func (r *revoker) answerWoken() {
	for len(r.woken) > 0 {
		w := r.woken[0]
		r.woken[0], r.woken = nil, r.woken[1:]
		r.answer(w)
	}
}
