package forwarder

import (
	"time"

	"github.com/rootfence/rootfence/internal/base/share"
)

const (
	// An answer is late if its call waited at the leader for longer than lateAfter. That is less than a node lets
	// work wait before it sheds it, and far less than a caller's timeout.
	lateAfter = 200 * time.Millisecond
	// The limit changes once in a period. It begins after lastingPeriods in a row with mostly late answers,
	// since a stall leaves a backlog that is gone sooner, and refusing that would only bring it back as retries.
	period, lastingPeriods = 100 * time.Millisecond, 5
	// A limit is never below leastCredit. It ends when nothing has been refused or late for lapseAfter.
	leastCredit, lapseAfter = 32, time.Second
)

// credit bounds the weight that one loop has under way at one group's leader, to what that leader answers in time.
// A leader that keeps up has no bound. The zero value is ready.
type credit struct {
	// limit is 0 while there is none.
	limit int
	// strainedAt is when a call was last refused, or a period last was late.
	strainedAt time.Time
	// latePeriods counts those in a row.
	latePeriods int

	// These are of the period that began at began. most is the largest weight that was under way.
	began              time.Time
	most, timely, late int
}

// admits reports whether more weight may join what is used. The call's root has own under way at the whole edge.
func (c *credit) admits(more, own, used int, now time.Time) bool {
	if c.limit > 0 && now.Sub(c.strainedAt) > lapseAfter && used < c.limit {
		c.limit = 0
	}
	if c.limit > 0 && used > 0 && !share.Fits(1, min(own, used), used, c.limit) {
		c.strainedAt = now
		return false
	}
	c.most = max(c.most, used+more)
	return true
}

// note takes how long an answered call waited at the leader, and the weight that is still under way.
func (c *credit) note(waited time.Duration, used int, now time.Time) {
	if elapsed := now.Sub(c.began); elapsed >= period {
		if elapsed > lapseAfter {
			c.latePeriods, c.timely, c.late = 0, 0, 0
		}
		c.adjust(now)
		c.began, c.most, c.timely, c.late = now, used, 0, 0
	}
	if waited > lateAfter {
		c.late++
	} else {
		c.timely++
	}
}

func (c *credit) adjust(now time.Time) {
	if c.late <= c.timely {
		if c.latePeriods = 0; c.limit > 0 {
			c.limit += c.limit / 8
		}
		return
	}
	c.latePeriods++
	switch c.strainedAt = now; {
	case c.limit > 0:
		c.limit = max(c.limit*7/8, leastCredit)
	case c.latePeriods >= lastingPeriods:
		c.limit = max(c.most*3/4, leastCredit)
	}
}
