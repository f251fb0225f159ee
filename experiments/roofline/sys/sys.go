//go:build linux && amd64

// Package sys has the system calls of the prototype. It is for Linux on amd64.
//
// A raw call does not tell Go's scheduler that it may block. The thread keeps its processor, and no other
// thread is woken on its account. So a program needs one processor for each thread that blocks in this way.
package sys

import (
	"os"
	"strconv"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Prefetch starts to load a cache line.
//
//go:noescape
func Prefetch(p unsafe.Pointer)

// Check panics on an error.
func Check(err error) {
	if err != nil {
		panic(err)
	}
}

// Must returns the value, or panics on an error.
func Must[T any](v T, err error) T {
	Check(err)
	return v
}

// Now returns nanoseconds on a clock that all processes share.
func Now() int64 { return time.Now().UnixNano() }

// Map returns untouched, page-aligned memory outside the heap. T must have no pointers.
func Map[T any](n int, huge bool) []T {
	size := n * int(unsafe.Sizeof(*new(T)))
	b := Must(unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON))
	if huge {
		Check(unix.Madvise(b, unix.MADV_HUGEPAGE))
	}
	return Cast[T](b)
}

// Table is Map with every page touched.
func Table[T any](n int, huge bool) []T {
	t := Map[T](n, huge)
	for b, i := Bytes(t), 0; i < len(b); i += 4096 {
		b[i] = 0
	}
	return t
}

// Cast views bytes as records.
func Cast[T any](b []byte) []T {
	return unsafe.Slice((*T)(unsafe.Pointer(unsafe.SliceData(b))), len(b)/int(unsafe.Sizeof(*new(T))))
}

// Bytes views records as bytes.
func Bytes[T any](t []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(t))), len(t)*int(unsafe.Sizeof(*new(T))))
}

// BytesOf views one record as bytes.
func BytesOf[T any](t *T) []byte { return Bytes(unsafe.Slice(t, 1)) }

// Ordinary makes Raw and Wait go through the scheduler after all, for comparison.
var Ordinary bool

//go:uintptrescapes
func syscall(call, a, b, c, d uintptr) (n, _ uintptr, e unix.Errno) {
	if Ordinary {
		return unix.Syscall6(call, a, b, c, d, 0, 0)
	}
	return unix.RawSyscall6(call, a, b, c, d, 0, 0)
}

// Raw makes a raw call that takes a descriptor, a buffer and an offset.
func Raw(call uintptr, fd int, b []byte, offset int64) (int, unix.Errno) {
	for {
		n, _, e := syscall(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(b))),
			uintptr(len(b)), uintptr(offset))
		if e != unix.EINTR {
			return int(n), e
		}
	}
}

// Wait is a raw wait for events, of at most that many nanoseconds.
func Wait(epoll int, events []unix.EpollEvent, nanos int64) []unix.EpollEvent {
	timeout := unix.NsecToTimespec(max(nanos, 0))
	n, _, e := syscall(unix.SYS_EPOLL_PWAIT2, uintptr(epoll), uintptr(unsafe.Pointer(&events[0])),
		uintptr(len(events)), uintptr(unsafe.Pointer(&timeout)))
	if e != 0 {
		return nil
	}
	return events[:n]
}

// Usage returns the process's CPU in microseconds, and its context switches.
func Usage() (micros, switches float64) {
	var u unix.Rusage
	Check(unix.Getrusage(unix.RUSAGE_SELF, &u))
	return float64(u.Utime.Nano()+u.Stime.Nano()) / 1e3, float64(u.Nvcsw + u.Nivcsw)
}

// CoresBusy returns a counter of the microseconds for which the process's cores were not idle.
// Unlike Usage, it includes interrupts and the kernel's own threads.
func CoresBusy() (micros float64) {
	var mine unix.CPUSet
	Check(unix.SchedGetaffinity(0, &mine))
	now := float64(time.Since(began).Microseconds())
	for line := range strings.Lines(string(Must(os.ReadFile("/proc/stat")))) {
		f := strings.Fields(line)
		if core, err := strconv.Atoi(strings.TrimPrefix(f[0], "cpu")); err == nil && mine.IsSet(core) {
			micros += now - 1e4*float64(Must(strconv.Atoi(f[4]))+Must(strconv.Atoi(f[5])))
		}
	}
	return micros
}

var began = time.Now()

// Zeroed makes a file whose blocks all exist, and opens it with the flags.
func Zeroed(path string, size, flags int) int {
	f := Must(os.Create(path))
	Must(f.Write(make([]byte, size)))
	Check(f.Sync())
	Check(unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED))
	Check(f.Close())
	return Must(unix.Open(path, unix.O_WRONLY|flags, 0))
}
