package tuning

import "golang.org/x/sys/unix"

// GrowFileTable has the kernel make room for many open files now. Otherwise Linux doubles the table as connections
// arrive, and each time no thread can open a file or accept an operator for tens of milliseconds.
func GrowFileTable() {
	const mostFiles = 1 << 16
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	// Go keeps the standard descriptors open. If this fails, the table still grows later.
	if last, err := unix.FcntlInt(0, unix.F_DUPFD_CLOEXEC, int(min(limit.Cur, mostFiles))-1); err == nil {
		_ = unix.Close(last)
	}
}
