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
	// A late probe starts a crowd if the lag is crowdedLag, which is more than a collection causes, or if there are
	// over tooManyBatches. Calls that queue for one goroutine, or for a node on the same cores, cause little lag.
	crowdedLag, tooManyBatches = 400 * time.Millisecond, 8 * manyBatches
	// A crowd ends when no probe has been late for crowdedFor. The refused calls then come back, so for waryFor
	// any late probe starts another.
	crowdedFor, waryFor = 250 * time.Millisecond, 5 * time.Second
)

// crowding tells calls that pile up for want of processors from those that wait for an election or an upstream.
// More calls of the first kind would only make every answer come after its caller has given up.
type crowding struct {
	mu      sync.Mutex
	probing bool
	// began is when the probe under way began, or else when the last one ended. until is when the crowd ends.
	began, until time.Time
	lag          time.Duration
}

func (c *crowding) isCrowded(batches int) bool {
	if batches <= manyBatches {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	wary := batches > tooManyBatches || now.Before(c.until.Add(waryFor))
	if !c.probing {
		c.lag -= min(now.Sub(c.began), c.lag)
		c.probing, c.began = true, now
		time.AfterFunc(probeInterval, func() { c.probe(wary) })
	}
	// The queue must not grow while a late probe waits.
	return c.began.Before(c.until) || wary && now.Sub(c.began) > probeInterval+ordinaryWait
}

func (c *crowding) probe(wary bool) {
	runtime.Gosched()
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	late := min(now.Sub(c.began)-probeInterval, longestWait) - ordinaryWait
	c.lag = min(max(c.lag+late, 0), crowdedLag)
	if late > 0 && (wary || c.lag == crowdedLag) {
		c.until = now.Add(crowdedFor)
	}
	c.probing, c.began = false, now
}
