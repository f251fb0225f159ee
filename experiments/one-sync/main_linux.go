// Command one-sync times the ways to make a batch of the log, and the mark that names it, durable.
//
// Each writer has two files whose blocks exist. The ways take turns of 100 ms, so that all meet the same disk.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	fileBytes = 4 << 20
	markBytes = 200
	turn      = 100 * time.Millisecond
)

type writer struct {
	// The twin's file is open twice: past the cache, and through it.
	log, twin, cached int
	batch             []byte
	offset            int64
	queue             uintptr
	ring              *ring
	begin, done       chan struct{}
}

var ways = []struct {
	name   string
	commit func(*writer)
}{
	{"the log alone", func(w *writer) { w.write(w.log); flush(w.log) }},
	{"log, then mark", func(w *writer) {
		w.write(w.log)
		flush(w.log)
		must(unix.Pwrite(w.cached, w.batch[:markBytes], fileBytes))
		flush(w.cached)
	}},
	{"both writes, then both syncs", func(w *writer) { w.write(w.log); w.write(w.twin); flush(w.log); flush(w.twin) }},
	{"the twin begins in the cache", func(w *writer) {
		must(unix.Pwrite(w.cached, w.batch, fileBytes))
		must(0, unix.SyncFileRange(w.cached, fileBytes, 0, unix.SYNC_FILE_RANGE_WRITE))
		w.write(w.log)
		flush(w.log)
		flush(w.cached)
	}},
	{"two goroutines", func(w *writer) {
		w.begin <- struct{}{}
		w.write(w.log)
		flush(w.log)
		<-w.done
	}},
	{"AIO, each write synced", func(w *writer) { w.submit(unix.RWF_DSYNC) }},
	{"AIO, then both syncs", func(w *writer) { w.submit(0); flush(w.log); flush(w.twin) }},
	{"io_uring, each write synced", (*writer).writeByRing},
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func flush(file int) { must(0, unix.Fdatasync(file)) }

func (w *writer) write(file int) { must(unix.Pwrite(file, w.batch, w.offset)) }

// request is the kernel's iocb, on a little-endian machine.
type request struct {
	_                    uint64
	_, flags             uint32
	operation, _         uint16
	file                 uint32
	buffer, size, offset uint64
	_                    [2]uint64
}

func (w *writer) submit(flags uint32) {
	if w.queue == 0 {
		if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 2, uintptr(unsafe.Pointer(&w.queue)), 0); errno != 0 {
			log.Fatal("io_setup: ", errno)
		}
	}
	var list [2]*request
	for i, file := range []int{w.log, w.twin} {
		list[i] = &request{
			flags: flags, operation: 1, file: uint32(file),
			buffer: uint64(uintptr(unsafe.Pointer(&w.batch[0]))), size: uint64(len(w.batch)), offset: uint64(w.offset),
		}
	}
	if n, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, w.queue, 2, uintptr(unsafe.Pointer(&list))); n != 2 {
		log.Fatal("io_submit: ", errno)
	}
	for left := uintptr(2); left > 0; {
		var events [2][4]int64
		n, _, errno := unix.Syscall6(unix.SYS_IO_GETEVENTS, w.queue, left, left, uintptr(unsafe.Pointer(&events)), 0, 0)
		if errno == 0 {
			left -= n
		}
		if errno != 0 && errno != unix.EINTR || events[0][2] < 0 || events[1][2] < 0 {
			log.Fatal("io_getevents: ", errno, events)
		}
	}
}

func newWriter(dir string, size int) *writer {
	w := &writer{begin: make(chan struct{}), done: make(chan struct{})}
	w.batch = must(unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE))
	for _, fd := range []*int{&w.log, &w.twin} {
		file := must(os.CreateTemp(dir, "one-sync"))
		*fd = must(unix.Open(file.Name(), unix.O_WRONLY|unix.O_DIRECT, 0))
		w.cached = must(unix.Open(file.Name(), unix.O_WRONLY, 0))
		for w.offset = 0; w.offset <= fileBytes; w.offset += int64(size) {
			w.write(*fd)
		}
		flush(*fd)
		must(0, errors.Join(os.Remove(file.Name()), file.Close()))
	}
	go func() {
		for range w.begin {
			w.write(w.twin)
			flush(w.twin)
			w.done <- struct{}{}
		}
	}()
	return w
}

func usedCPU() time.Duration {
	var usage unix.Rusage
	must(0, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func main() {
	dir := flag.String("dir", "/var/tmp", "a directory on the disk")
	size := flag.Int("bytes", 4096, "the size of a batch, a power of two from 4096")
	count := flag.Int("writers", 3, "writers at a time, as nodes that share the disk")
	turns := flag.Int("turns", 10, "turns for each way")
	kills := flag.Int("kills", 0, "time this many kills in some ways, and no commits")
	memory := flag.Int("memory", 0, "the MiB that each killed process has in use")
	heir := flag.Bool("heir", false, "have a second process share the memory of each killed one")
	victim := flag.Int("victim", -1, "commit in the way with this number until killed")
	flag.Parse()
	if *victim >= 0 {
		if *heir {
			startHeir()
		}
		commitUntilKilled(newWriter(*dir, *size), *victim, *memory)
	} else if *kills > 0 {
		timeKills(*kills)
		return
	}
	writers := make([]*writer, *count)
	for i := range writers {
		writers[i] = newWriter(*dir, *size)
	}
	times, cpu := make([][]time.Duration, len(ways)), make([]time.Duration, len(ways))
	for n := range *turns * len(ways) {
		way, before := n%len(ways), usedCPU()
		for end := time.Now().Add(turn); time.Now().Before(end); time.Sleep(time.Millisecond) {
			took := make([]time.Duration, len(writers))
			var all sync.WaitGroup
			for i, w := range writers {
				w.offset = (w.offset + int64(*size)) % fileBytes
				all.Go(func() {
					began := time.Now()
					ways[way].commit(w)
					took[i] = time.Since(began)
				})
			}
			all.Wait()
			times[way] = append(times[way], took...)
		}
		cpu[way] += usedCPU() - before
	}
	fmt.Printf("%d writers, %d bytes: median, p90, p99 and CPU in µs\n", *count, *size)
	for way, took := range times {
		slices.Sort(took)
		n := len(took)
		fmt.Printf("%-30s %6d %6d %6d %6d\n", ways[way].name, took[n/2].Microseconds(), took[n*9/10].Microseconds(),
			took[n*99/100].Microseconds(), cpu[way].Microseconds()/int64(n))
	}
}
