package client

import (
	"testing"
	"time"
)

// A sweep holds the mutex that answers need, and every new call wakes it. A slow machine only lengthens the rest.
func TestALongSweepRestsAlthoughANewCallHasWokenIt(t *testing.T) {
	const work = 20 * time.Millisecond
	c := newClient(Config{})
	defer c.Close()
	var sweep ticker
	var ended instant
	rested := make(chan time.Duration, 1)
	sweep.init(c, time.Millisecond, func(now instant) (more bool) {
		if ended != 0 {
			rested <- now - ended
			return false
		}
		sweep.wake()
		time.Sleep(work)
		ended = c.now()
		return true
	})
	sweep.wake()
	if rest := <-rested; rest < restFactor*work {
		t.Errorf("a sweep of %v rested for %v", work, rest)
	}
}
