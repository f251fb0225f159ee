package archive

import (
	"time"
)

// A root that leaves takes its upstreams' answers with it for good, so no wall clock may shorten its wait. Each entry
// has the leader's reading of the stream's own clock. The next leader takes the clock up where the log has it, and runs
// it by its monotonic clock. So a failover can only make a root leave later.

func (w *Worker) clockMs() int64 { return (w.host.Leader.Now() - w.clockZero).Milliseconds() }

// hasWaited reports that a root which joined the queue Later at that time may leave. A root that joined it before
// version 6 has a wall clock's time, which may be far ahead, and must not hold up the queue.
func (w *Worker) hasWaited(addedMs int64) bool {
	return (time.Duration(w.clockMs()-addedMs) * time.Millisecond).Abs() >= w.config.After
}

// Due goes by the wall clock, so it suits only what can be read back from the archive, such as the audit log.
func (w *Worker) Due(timeMs int64) bool {
	return w.host.Leader.WallTime().Sub(time.UnixMilli(timeMs)).Abs() >= w.config.After
}
