package intake

import (
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// A process with at most manyBatches under way is never crowded.
	manyBatches = 2048
	// With more, it is crowded for crowdedFor after a goroutine has waited crowdedWait for a processor.
	crowdedWait, crowdedFor = 5 * time.Millisecond, 250 * time.Millisecond
	probeInterval           = time.Millisecond
)

// crowding tells calls that pile up for want of processors from those that wait for an election or an upstream.
// More calls of the first kind would only make every answer come after its caller has given up.
type crowding struct {
	// These are times since began. probeDue is 0 while no probe is under way.
	probeDue, until atomic.Int64
	began           time.Time
}

func (c *crowding) isCrowded() bool {
	now := int64(time.Since(c.began))
	due := c.probeDue.Load()
	if due == 0 && c.probeDue.CompareAndSwap(0, now+int64(probeInterval)) {
		time.AfterFunc(probeInterval, c.probe)
	}
	return now < c.until.Load() || due != 0 && now-due > int64(crowdedWait)
}

func (c *crowding) probe() {
	runtime.Gosched()
	if now := int64(time.Since(c.began)); now-c.probeDue.Load() > int64(crowdedWait) {
		c.until.Store(now + int64(crowdedFor))
	}
	c.probeDue.Store(0)
}
