package intake

import (
	"runtime"
	"sync"
	"time"
)

const (
	// A process with at most manyBatches under way is never crowded.
	manyBatches = 2048
	// With more, one probe after another waits for a processor. Each adds its wait to the lag, less ordinaryWait.
	probeInterval, ordinaryWait = time.Millisecond, 5 * time.Millisecond
	// No wait counts as more than longestWait, since the process may have been paused.
	longestWait = 100 * time.Millisecond
	// The process is crowded from when the lag reaches crowdedLag until it is gone. A collection causes less.
	crowdedLag = 400 * time.Millisecond
)

// crowding tells calls that pile up for want of processors from those that wait for an election or an upstream.
// More calls of the first kind would only make every answer come after its caller has given up.
type crowding struct {
	mu               sync.Mutex
	probing, crowded bool
	// began is when the probe under way began, or else when the last one ended.
	began time.Time
	lag   time.Duration
}

func (c *crowding) isCrowded() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.probing {
		c.add(-min(time.Since(c.began), crowdedLag))
		c.probing, c.began = true, time.Now()
		time.AfterFunc(probeInterval, c.probe)
	}
	return c.crowded
}

func (c *crowding) probe() {
	runtime.Gosched()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.add(min(time.Since(c.began)-probeInterval, longestWait) - ordinaryWait)
	c.probing, c.began = false, time.Now()
}

func (c *crowding) add(lag time.Duration) {
	c.lag = min(max(c.lag+lag, 0), crowdedLag)
	c.crowded = c.lag == crowdedLag || c.crowded && c.lag > 0
}
