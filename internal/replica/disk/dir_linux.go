package disk

import (
	"os"

	"golang.org/x/sys/unix"
)

// bypassCache saves the work of the page cache, since the log is read only at a
// start. A file system that cannot do it refuses, and is merely slower.
func bypassCache(f *os.File) {
	_, _ = unix.FcntlInt(f.Fd(), unix.F_SETFL, unix.O_DIRECT)
}

// SyncData makes a file's contents durable, and does not wait for its times.
func SyncData(f *os.File) error {
	for {
		if err := unix.Fdatasync(int(f.Fd())); err != unix.EINTR { //nolint:errorlint // a bare errno
			return os.NewSyscallError("fdatasync", err)
		}
	}
}
