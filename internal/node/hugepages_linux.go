package node

import (
	"os"
	"runtime/debug"
	"strings"

	"golang.org/x/sys/unix"
)

// maxHugeHeap bounds the runtime's bookkeeping for the range, which is about a thousandth of it.
const maxHugeHeap = 16 << 30

// useHugePages asks Linux to back the heap with huge pages as it grows. Go has no setting for that,
// so it allocates a block, marks it untouched, and lets it go: the heap then grows into those addresses.
func useHugePages() error {
	// With strict accounting the block would count as memory in use, and might not be had at all.
	if mode, err := os.ReadFile("/proc/sys/vm/overcommit_memory"); err != nil || strings.TrimSpace(string(mode)) == "2" {
		return err
	}
	var system unix.Sysinfo_t
	if err := unix.Sysinfo(&system); err != nil {
		return err
	}
	defer debug.FreeOSMemory()
	return unix.Madvise(make([]byte, min(uint64(system.Totalram)*uint64(system.Unit)/2, maxHugeHeap)), unix.MADV_HUGEPAGE)
}
