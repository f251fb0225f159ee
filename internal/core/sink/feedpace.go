package sink

import (
	"time"

	"github.com/rootfence/rootfence/internal/replica"
)

// A round of the log costs a sync and several wake-ups on each replica. While deliveries are few, each gets a
// round of its own at once. At hundreds a second those rounds would take most of the cluster's CPU, and slow
// every revoke. So then a delivery shares the round of the next effects.
const (
	// deliveriesApart is the least mean time between deliveries at which each goes at once.
	deliveriesApart = 8 * time.Millisecond
	// deliveryBurst is how many may come closer together than that.
	deliveryBurst = 12
	// shareWait is how long a delivery waits for effects.
	shareWait = 4 * time.Millisecond
)

// feedPace holds the deliveries that wait to be proposed, in order.
type feedPace struct {
	waiting []func()
	due     replica.Instant
	// caughtUpAt is when the deliveries so far would have been deliveriesApart.
	caughtUpAt replica.Instant
}

// add takes the function that proposes a delivery, and reports whether deliveries are few.
func (p *feedPace) add(propose func(), now replica.Instant) (few bool) {
	const burst = deliveryBurst * deliveriesApart
	p.caughtUpAt = min(max(p.caughtUpAt, now)+deliveriesApart, now+2*burst)
	if p.waiting = append(p.waiting, propose); len(p.waiting) == 1 {
		p.due = now + shareWait
	}
	return p.caughtUpAt <= now+burst
}

// flush proposes all that wait.
func (p *feedPace) flush() {
	for _, propose := range p.waiting {
		propose()
	}
	clear(p.waiting)
	p.waiting = p.waiting[:0]
}

// proposeLateFeeds gives a round to the deliveries that no effects have come for, and returns when it next must.
func (r *role) proposeLateFeeds(now replica.Instant) replica.Instant {
	switch {
	case len(r.feeds.waiting) == 0:
	case now < r.feeds.due:
		return r.feeds.due
	default:
		r.feeds.flush()
		r.scheduler.Hurry()
	}
	return replica.Never
}
