package operator

import (
	"time"

	"golang.org/x/sys/unix"
)

// Go's monotonic readings do not leave their process, so the drill's time zero travels as a reading of the
// machine's monotonic clock.

// readBothClocks returns one moment by Go's clock and by the machine's. Of several tries the quickest is
// the best, and it is off by well under a microsecond.
func readBothClocks() (own time.Time, machine time.Duration, err error) {
	const tries = 64
	quickest := time.Hour
	for range tries {
		var reading unix.Timespec
		before := time.Now()
		if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &reading); err != nil {
			return own, 0, err
		}
		if took := time.Since(before); took < quickest {
			quickest, own, machine = took, before.Add(took/2), time.Duration(reading.Nano())
		}
	}
	return own, machine, nil
}

func toMachineClock(t time.Time) (time.Duration, error) {
	own, machine, err := readBothClocks()
	return machine + t.Sub(own), err
}

func fromMachineClock(reading time.Duration) (time.Time, error) {
	own, machine, err := readBothClocks()
	return own.Add(reading - machine), err
}
