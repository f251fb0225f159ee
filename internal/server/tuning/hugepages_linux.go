package tuning

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/rootfence/rootfence/internal/base/pause"
)

const (
	// Go zeroes, and so touches, all of a block that begins in memory that was used before. Hence many small ones.
	hugeBlock = 16 << 20
	hugePage  = 2 << 20

	// The pages that are touched ahead of the heap are a part of its size, within these bounds.
	aheadPart, minAhead, maxAhead = 4, 8 << 20, 128 << 20
	touchEvery                    = 50 * time.Millisecond
)

// UseHugePages asks Linux to back the heap with huge pages as it grows, until ctx ends. Go has no setting for that,
// so it allocates blocks, marks them untouched, and lets them go: the heap then grows into those addresses.
// It marks at most maxHeap bytes, and the runtime's bookkeeping takes about a thousandth of that.
func UseHugePages(ctx context.Context, maxHeap int64) error {
	// With strict accounting the blocks would count as memory in use, and might not be had at all.
	mode, err := os.ReadFile("/proc/sys/vm/overcommit_memory")
	if err != nil || strings.TrimSpace(string(mode)) == "2" {
		return err
	}
	var system unix.Sysinfo_t
	if err := unix.Sysinfo(&system); err != nil {
		return err
	}
	pages, err := markBlocks(min(int64(system.Totalram)*int64(system.Unit)/2, maxHeap) / hugeBlock)
	// Until they are freed the blocks count as heap, and touchAhead would touch them all.
	debug.FreeOSMemory()
	if err == nil {
		go touchAhead(ctx, pages)
	}
	return err
}

// markBlocks returns the addresses of the huge pages that it has asked for.
func markBlocks(count int64) (pages []uintptr, _ error) {
	blocks := make([][]byte, count)
	for i := range blocks {
		blocks[i] = make([]byte, hugeBlock)
	}
	for _, block := range blocks {
		if err := unix.Madvise(block, unix.MADV_HUGEPAGE); err != nil {
			return nil, err
		}
		for at := 0; at < hugeBlock; at += hugePage {
			pages = append(pages, uintptr(unsafe.Pointer(&block[at])))
		}
	}
	return pages, nil
}

// touchAhead has the kernel back the pages that the heap will grow into next. In a virtual machine the first touch
// of a huge page can take over 5 ms, and whoever makes it stalls: usually a group, which allocates the most.
// See journal/page-faults.md.
func touchAhead(ctx context.Context, pages []uintptr) {
	classes := []metrics.Sample{
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/unused:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"},
	}
	heapSize := func() (size int) {
		metrics.Read(classes)
		for _, class := range classes {
			size += int(class.Value.Uint64())
		}
		return size
	}
	// What the heap has already lies outside the pages.
	touched, outside := 0, heapSize()
	pause.Every(ctx, touchEvery, func() {
		heap := max(heapSize()-outside, 0)
		// Go takes the lowest free addresses, and gives back the highest.
		wanted := min((heap+min(max(heap/aheadPart, minAhead), maxAhead))/hugePage, len(pages))
		for touched = min(touched, wanted); touched < wanted; touched++ {
			// It changes no byte. A kernel before 5.14 refuses, and is merely slower.
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, pages[touched], hugePage, unix.MADV_POPULATE_WRITE)
		}
	})
}
