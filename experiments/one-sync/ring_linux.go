package main

import (
	"log"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ring is an io_uring with two entries, and both of its queues in one mapping.
type ring struct {
	file    uintptr
	layout  ringLayout
	queues  []byte
	entries *[2]ringEntry
}

// ringLayout and ringEntry are the kernel's io_uring_params and io_uring_sqe, on a little-endian machine.
type ringLayout struct {
	_                        [11]uint32
	sentTail                 uint32
	_                        [4]uint32
	sentOrder                uint32
	_                        [3]uint32
	endedHead, endedTail     uint32
	endedMask, _, _, endedAt uint32
	_                        [4]uint32
}

type ringEntry struct {
	operation, file uint32
	offset, buffer  uint64
	size, flags     uint32
	_               [4]uint64
}

func newRing() *ring {
	const entriesOffset, access = 0x10000000, unix.PROT_READ | unix.PROT_WRITE
	r := &ring{}
	file, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, 2, uintptr(unsafe.Pointer(&r.layout)), 0)
	if errno != 0 {
		log.Fatal("io_uring_setup: ", errno)
	}
	r.file, r.queues = file, must(unix.Mmap(int(file), 0, 4096, access, unix.MAP_SHARED))
	entries := must(unix.Mmap(int(file), entriesOffset, 128, access, unix.MAP_SHARED))
	r.entries = (*[2]ringEntry)(unsafe.Pointer(&entries[0]))
	r.word(r.layout.sentOrder + 4).Store(1)
	return r
}

func (r *ring) word(at uint32) *atomic.Uint32 { return (*atomic.Uint32)(unsafe.Pointer(&r.queues[at])) }

// writeByRing makes both synced writes, and waits for them, in one call unless a signal comes.
func (w *writer) writeByRing() {
	const write, awaitEnds, endBytes = 23, 1, 16
	if w.ring == nil {
		w.ring = newRing()
	}
	r := w.ring
	for i, file := range []int{w.log, w.twin} {
		r.entries[i] = ringEntry{
			operation: write, file: uint32(file), offset: uint64(w.offset), flags: unix.RWF_DSYNC,
			buffer: uint64(uintptr(unsafe.Pointer(&w.batch[0]))), size: uint32(len(w.batch)),
		}
	}
	r.word(r.layout.sentTail).Add(2)
	head, mask := r.word(r.layout.endedHead), r.word(r.layout.endedMask).Load()
	for r.word(r.layout.endedTail).Load()-head.Load() < 2 {
		_, _, errno := unix.Syscall6(unix.SYS_IO_URING_ENTER, r.file, 2, 2, awaitEnds, 0, 0)
		if errno != 0 && errno != unix.EINTR {
			log.Fatal("io_uring_enter: ", errno)
		}
	}
	for range 2 {
		result := r.word(r.layout.endedAt + (head.Load()&mask)*endBytes + 8).Load()
		if head.Add(1); result != uint32(len(w.batch)) {
			log.Fatal("a write gave ", int32(result))
		}
	}
}
