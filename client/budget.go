package client

import "time"

// pace allows a burst, and then one for each period of time and one for each number of answers.
type pace struct {
	burst, answers int
	period         time.Duration
}

var (
	// retryPace is for the calls that were refused as OVERLOADED. Unpaced, their retries add to the load just when
	// there is too much, and keep an overload going after its cause has ended. A fleet has thousands of these budgets.
	retryPace = pace{burst: 32, answers: 10, period: 500 * time.Millisecond}
	// questionPace is for the questions about a group whose calls are only slow, as with a slow upstream.
	questionPace = pace{burst: 16, answers: 100, period: time.Second}
)

// budget is what is left at one pace. The zero value is full.
type budget struct {
	// fullAt is when it will be full again if no call is answered.
	fullAt instant
	// answers is how many it has earned by.
	answers int64
}

// take reports whether one more may be sent now, given how many answers the client has ever had.
func (b *budget) take(p pace, answers int64, now instant) bool {
	earned := min(answers-b.answers, int64((p.burst+1)*p.answers))
	b.fullAt, b.answers = max(b.fullAt-time.Duration(earned)*p.period/time.Duration(p.answers), now), answers
	if b.fullAt+p.period > now+time.Duration(p.burst)*p.period {
		return false
	}
	b.fullAt += p.period
	return true
}
