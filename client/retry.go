package client

import (
	"sync"
	"time"

	"github.com/rootfence/rootfence/internal/base/backoff"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/reason"
)

const (
	// retryTick is how soon a retry that is due is made.
	retryTick = 10 * time.Millisecond
	// maxBudgetWait is how long a call with a callback waits for the budget. Its caller goes on making others
	// meanwhile, and their retries would outlast the overload. A blocked caller waits until its call's time ends.
	maxBudgetWait = time.Second
)

// retries holds the calls that are between two attempts.
type retries struct {
	ticker
	mu      sync.Mutex
	waiting []*call
	// budget belongs to the ticker's job.
	budget budget
}

// retryLater reports false if the client is closed.
func (c *Client) retryLater(failed *call, now instant) bool {
	delay := backoff.Delay
	if failed.failures++; reason.Of(failed.last) == reason.Overloaded && failed.op != framing.Settle {
		delay = backoff.DelayAfterOverload
	}
	failed.retryAt = now + delay(failed.failures)
	c.retries.mu.Lock()
	defer c.retries.mu.Unlock()
	if c.life.Err() != nil {
		return false
	}
	c.retries.waiting = append(c.retries.waiting, failed)
	c.retries.wake()
	return true
}

// needsBudget reports that the next attempt would add new work to an overload. Any other failure ends with an
// election or a new connection, and then every call must go again. Settlements and operators' calls end work.
func (c *call) needsBudget() bool {
	return c.last != nil && c.weight() > 0 && reason.Of(c.last) == reason.Overloaded
}

// retry makes the attempts that are due, the oldest first, and ends the calls whose time is over.
func (c *Client) retry(now instant) (more bool) {
	r := &c.retries
	r.mu.Lock()
	waiting := r.waiting
	r.waiting = nil
	r.mu.Unlock()
	left := waiting[:0]
	for _, w := range waiting {
		switch {
		case w.ended(now):
			w.finish(nil, w.last)
		case now < w.retryAt:
			left = append(left, w)
		case !w.needsBudget() || r.budget.take(retryPace, c.answers.Load(), now):
			w.dispatch()
		case !w.awaited && now-w.retryAt > maxBudgetWait:
			w.finish(nil, w.last)
		default:
			left = append(left, w)
		}
	}
	clear(waiting[len(left):])
	r.mu.Lock()
	defer r.mu.Unlock()
	r.waiting = append(left, r.waiting...)
	return len(r.waiting) > 0
}
