package connlimit

import (
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

// A handshake costs as much as twenty calls, and Go has no priorities. Hundreds that are ready to run keep an edge from
// answering, its callers time out, and they come back with more handshakes.
const (
	// Once calls wait for longer than easyDelay to be read, new connections start less often, in proportion.
	easyDelay = 4 * time.Millisecond
	// They keep startsPerBusySecond for each second of processor time that the process gets, which is about a tenth
	// of that time. It is measured over measureFor.
	startsPerBusySecond, measureFor = 100, 250 * time.Millisecond
)

// spareTime says how many connections a server has time to start. The start queue's lock guards it.
type spareTime struct {
	delay func() time.Duration
	// busy is the process's processor time at measuredAt, and least the rate that it had earned by then.
	busy       time.Duration
	measuredAt time.Time
	least      rate.Limit
}

// GiveWay leaves new connections only the time that calls do not need. delay returns how long those wait to be read.
// It must come before the first connection, and the pool must have StartsPerSecond.
func (p *Pool) GiveWay(delay func() time.Duration) { p.starts.spare = &spareTime{delay: delay} }

// hasSpareTime reports that a caller who left now would soon have another connection.
func (p *Pool) hasSpareTime() bool {
	return p.starts == nil || p.starts.spare == nil || p.starts.spare.delay() <= 4*easyDelay
}

func (s *spareTime) rate(full rate.Limit, now time.Time) rate.Limit {
	if elapsed := now.Sub(s.measuredAt); elapsed >= measureFor {
		busy := processorTime()
		s.least = rate.Limit(startsPerBusySecond * float64(busy-s.busy) / float64(elapsed))
		s.busy, s.measuredAt = busy, now
	}
	return max(full*rate.Limit(easyDelay)/rate.Limit(max(s.delay(), easyDelay)), s.least)
}

// processorTime is a variable, since a test's clock is not the kernel's.
var processorTime = func() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for bad arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
