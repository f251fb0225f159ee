package client

import "time"

const (
	// A group's budget holds up to maxRetries. It gains one for every servedPerRetry calls that are
	// served, and one every retryEvery.
	maxRetries     = 256
	servedPerRetry = 10
	retryEvery     = 2 * time.Millisecond
)

// retryBudget paces the retries of calls that a group has refused as OVERLOADED. Unpaced, they add to the
// load just when there is too much, and can keep an overload going after its cause has ended.
// A retry that finds no budget waits for some, within its call's timeout. The zero value is full.
type retryBudget struct {
	// fullAt is when it will be full again if no call is served.
	fullAt instant
}

func (b *retryBudget) noteServed() { b.fullAt -= retryEvery / servedPerRetry }

// take reports whether a retry may be sent now.
func (b *retryBudget) take(now instant) bool {
	if b.fullAt >= now+maxRetries*retryEvery {
		return false
	}
	b.fullAt = max(b.fullAt, now) + retryEvery
	return true
}
