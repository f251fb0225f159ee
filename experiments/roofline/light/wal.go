//go:build linux && amd64

package main

import (
	"hash/crc32"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/rootfence/rootfence/experiments/roofline/sys"
)

const block = 4096

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// wal is a node's log: a ring of blocks that exist already, written directly, one write at a time.
type wal struct {
	fd, size, at int
	// next gathers frames while a write is under way, and dueAt is when it must be written.
	next   []byte
	dueAt  int64
	batch  []byte
	busy   bool
	done   atomic.Bool
	launch func()
}

func newWAL(path string, size int, e *endpoint) *wal {
	w := &wal{fd: sys.Zeroed(path, size, unix.O_DIRECT|unix.O_DSYNC), size: size, dueAt: never}
	w.batch = sys.Table[byte](size, false)
	switch one := le.AppendUint64(nil, 1); *shell {
	case "loop":
		w.launch = w.write
	case "thread":
		begin, finished := sys.Must(unix.Eventfd(0, 0)), sys.Must(unix.Eventfd(0, 0))
		e.watch(unix.EPOLL_CTL_ADD, finished, -1, unix.EPOLLIN|unix.EPOLLET)
		w.launch = func() { sys.Raw(unix.SYS_WRITE, begin, one, 0) }
		go func() {
			epoll, events := sys.Must(unix.EpollCreate1(0)), []unix.EpollEvent{{Events: unix.EPOLLIN | unix.EPOLLET}}
			sys.Check(unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, begin, &events[0]))
			for {
				if len(sys.Wait(epoll, events, 1e9)) > 0 {
					w.write()
					sys.Raw(unix.SYS_WRITE, finished, one, 0)
				}
			}
		}()
	case "goroutines":
		begin := make(chan struct{}, 1)
		w.launch = func() { begin <- struct{}{} }
		go func() {
			for range begin {
				w.write()
				e.events <- func() {}
			}
		}()
	}
	return w
}

func (w *wal) add(frame []byte, dueAt int64) {
	w.next, w.dueAt = append(w.next, frame...), min(w.dueAt, dueAt)
}

// begin writes all that has gathered.
func (w *wal) begin() {
	w.at += len(w.batch)
	b := le.AppendUint32(le.AppendUint32(w.batch[:0], uint32(len(w.next))), crc32.Checksum(w.next, castagnoli))
	b = append(b, w.next...)
	w.batch = b[:(len(b)+block-1)/block*block]
	if w.at+len(w.batch) > w.size {
		w.at = 0
	}
	w.next, w.dueAt, w.busy = w.next[:0], never, true
	w.launch()
}

func (w *wal) write() {
	if n, e := sys.Raw(unix.SYS_PWRITE64, w.fd, w.batch, int64(w.at)); n != len(w.batch) {
		panic(e)
	}
	w.done.Store(true)
}
