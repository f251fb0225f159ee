package host

import "golang.org/x/sys/unix"

// clockID runs while the machine sleeps, which Go's own monotonic clock does not.
const clockID = unix.CLOCK_MONOTONIC_RAW
