package authority

import (
	"time"

	"github.com/rootfence/rootfence/internal/replica"
)

// stoppedClockPoll is how often a leader looks whether its clock may run again.
const stoppedClockPoll = 100 * time.Millisecond

// shardClock is a leader's view of the clock by which roots expire.
type shardClock struct {
	leader interface{ Now() replica.Instant }
	// zero is when the clock would have read 0, had it never stood still.
	zero replica.Instant
	// stoppedAt is nil while it runs.
	stoppedAt *replica.Instant
}

// ms reads the clock.
func (c *shardClock) ms() int64 {
	if c.stoppedAt != nil {
		return (*c.stoppedAt - c.zero).Milliseconds()
	}
	return (c.leader.Now() - c.zero).Milliseconds()
}

// runUnless stops the clock, or lets it go on from where it stopped.
func (c *shardClock) runUnless(stopped bool) {
	switch now := c.leader.Now(); {
	case stopped && c.stoppedAt == nil:
		c.stoppedAt = new(now)
	case !stopped && c.stoppedAt != nil:
		c.zero, c.stoppedAt = c.zero+now-*c.stoppedAt, nil
	}
}

// reaches returns when the clock will read ms or, if it stands still, when to ask again.
func (c *shardClock) reaches(ms int64) replica.Instant {
	if c.stoppedAt != nil {
		return c.leader.Now() + stoppedClockPoll
	}
	return c.zero + time.Duration(ms)*time.Millisecond
}
