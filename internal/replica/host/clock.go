package host

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rootfence/rootfence/internal/replica"
)

const (
	// maxDisagreement between the wall clock and the monotonic one is taken for the error of reading them in turn.
	maxDisagreement = time.Millisecond
	// maxAnchorAge bounds how long a suspension could hide behind a wall clock that was set back by as much.
	maxAnchorAge = 100 * time.Millisecond
)

// clock tells a time that runs on while the machine is suspended.
//
// Reading that from the system takes a call into the kernel. Go's own clocks take none, and a suspension shows
// in them as a jump of the wall clock against the monotonic one. So the system is asked only after such a jump.
type clock struct {
	anchor atomic.Pointer[anchor]
	latest atomic.Int64
}

// readings are Go's two clocks at one moment.
type readings struct{ monotonic, wall time.Duration }

// anchor is one moment on both Go's clocks and the system's.
type anchor struct {
	readings
	system replica.Instant
}

var processStart = time.Now()

// Now never goes back, though two anchors may differ a little.
func (c *clock) Now() replica.Instant {
	t := time.Now()
	now := int64(c.read(readings{t.Sub(processStart), time.Duration(t.UnixNano())}, readSystemClock))
	for {
		latest := c.latest.Load()
		if now <= latest {
			return replica.Instant(latest)
		}
		swapped := c.latest.CompareAndSwap(latest, now)
		if swapped {
			return replica.Instant(now)
		}
	}
}

func (c *clock) read(now readings, system func() replica.Instant) replica.Instant {
	if a := c.anchor.Load(); a != nil {
		elapsed := now.monotonic - a.monotonic
		if elapsed < maxAnchorAge && (now.wall-a.wall-elapsed).Abs() < maxDisagreement {
			return a.system + elapsed
		}
	}
	a := &anchor{now, system()}
	c.anchor.Store(a)
	return a.system
}

func readSystemClock() replica.Instant {
	var t unix.Timespec
	if err := unix.ClockGettime(clockID, &t); err != nil {
		panic("host: the clock cannot be read: " + err.Error())
	}
	return replica.Instant(t.Nano())
}
