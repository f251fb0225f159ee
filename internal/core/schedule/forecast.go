package schedule

import "time"

const (
	// steadyGap is how long after the last live work the next is still expected. It outlasts a client's linger.
	steadyGap = 7 * time.Millisecond
	// After missesInARow waits that no live work has ended, nothing waits for restFor.
	missesInARow = 2
	restFor      = 250 * time.Millisecond
)

// forecast says whether live work is worth waiting for.
//
// Callers that wait for their answers also come steadily, but only once the deferred work is done.
// Nothing tells them apart except that the wait is in vain, so repeated misses stop it for a while.
type forecast struct {
	// lastLive is when live work last came, and steady says that the one before was within steadyGap of that.
	lastLive time.Duration
	steady   bool
	// awaited says that work waits for the next.
	awaited   bool
	misses    int
	restUntil time.Duration
}

func (f *forecast) noteLive(now time.Duration) {
	if now > f.lastLive {
		f.lastLive, f.steady = now, now-f.lastLive < steadyGap
	}
	if f.awaited {
		f.awaited, f.misses = false, 0
	}
}

// awaitLive returns until when to wait for live work.
func (f *forecast) awaitLive(now time.Duration) time.Duration {
	if !f.steady || now < f.restUntil || now >= f.lastLive+steadyGap {
		return now
	}
	f.awaited = true
	return f.lastLive + steadyGap
}

// noteEntry counts a miss if the entry is made because the wait has run out.
func (f *forecast) noteEntry(now time.Duration) {
	if f.awaited && now >= f.lastLive+steadyGap {
		f.misses++
		if f.misses >= missesInARow {
			f.restUntil = now + restFor
		}
	}
	f.awaited = false
}
