package host

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// Each sleep is drawn from this range, so that the samples do not keep step with a scheduler's period.
	minSleep, sleepRange = 15 * time.Millisecond, 10 * time.Millisecond
	waitResolution       = 20 * time.Microsecond
)

// sampleWaits sleeps again and again until life ends, and notes how long the thread then waited for a processor.
//
// A clock that Go reads after the sleep would include the wait for Go's own scheduler, which is long in a busy leader.
// But the read of a periodic timer counts the periods up to the moment at which the thread runs in the kernel.
// The timer interrupts only once for each read.
func sampleWaits(life context.Context, note func(time.Duration)) error {
	timer, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	if err != nil {
		return err
	}
	defer unix.Close(timer)
	var periods [8]byte
	for life.Err() == nil {
		err := unix.TimerfdSettime(timer, 0, &unix.ItimerSpec{
			Value:    unix.NsecToTimespec(int64(minSleep + rand.N(sleepRange))),
			Interval: unix.NsecToTimespec(int64(waitResolution)),
		}, nil)
		if err == nil {
			_, err = unix.Read(timer, periods[:])
		}
		if err == nil {
			note(time.Duration(binary.NativeEndian.Uint64(periods[:])-1) * waitResolution)
		} else if !errors.Is(err, unix.EINTR) {
			return err
		}
	}
	return nil
}
