package client

import "time"

// pace allows a burst, and then one for each period of time or each number of answers.
type pace struct {
	burst, answers int
	period         time.Duration
}

var (
	// retryPace is for the calls that a group has refused as OVERLOADED. Unpaced, they add to the
	// load just when there is too much, and can keep an overload going after its cause has ended.
	// A retry that finds no budget waits for some, within its call's timeout.
	retryPace = pace{burst: 256, answers: 10, period: 2 * time.Millisecond}
	// probePace is for the questions to a node whose calls are only slow. With slow upstreams
	// some always are, and a fleet of quiet clients would ask more often than it sends effects.
	probePace = pace{burst: 30, answers: 20, period: time.Second}
)

// budget is what is left at one pace. The zero value is full.
type budget struct {
	// fullAt is when it will be full again if no call is answered.
	fullAt instant
}

func (b *budget) earn(p pace, answers int) {
	b.fullAt = max(b.fullAt-time.Duration(answers)*p.period/time.Duration(p.answers), 0)
}

// take reports whether one more may be sent now.
func (b *budget) take(p pace, now instant) bool {
	if b.fullAt >= now+time.Duration(p.burst)*p.period {
		return false
	}
	b.fullAt = max(b.fullAt, now) + p.period
	return true
}
