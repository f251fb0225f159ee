package node

import (
	"os"
	"runtime/debug"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	// maxHugeHeap bounds the runtime's bookkeeping for the range, which is about a thousandth of it.
	maxHugeHeap = 16 << 30
	// Go zeroes, and so touches, all of a block that begins in memory that was used before. Hence many small ones.
	hugeBlock = 16 << 20
)

// useHugePages asks Linux to back the heap with huge pages as it grows. Go has no setting for that,
// so it allocates blocks, marks them untouched, and lets them go: the heap then grows into those addresses.
func useHugePages() error {
	// With strict accounting the blocks would count as memory in use, and might not be had at all.
	mode, err := os.ReadFile("/proc/sys/vm/overcommit_memory")
	if err != nil || strings.TrimSpace(string(mode)) == "2" {
		return err
	}
	var system unix.Sysinfo_t
	if err := unix.Sysinfo(&system); err != nil {
		return err
	}
	defer debug.FreeOSMemory()
	blocks := make([][]byte, min(int64(system.Totalram)*int64(system.Unit)/2, maxHugeHeap)/hugeBlock)
	for i := range blocks {
		blocks[i] = make([]byte, hugeBlock)
	}
	for _, block := range blocks {
		if err := unix.Madvise(block, unix.MADV_HUGEPAGE); err != nil {
			return err
		}
	}
	return nil
}
