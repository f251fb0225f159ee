package thin

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// readPause is how long a busy reader sleeps between two passes. The wait counts against the product.
const readPause = 200 * time.Microsecond

// After idlePasses with no answer, a reader waits in the kernel. The next answer's sender then pays for waking it.
const idlePasses = 8

// reader reads many links on one goroutine. With a goroutine for each, a collection stopped the generator for
// a third of a second. journal/a-drill-of-a-real-fleet.md has the figures.
type reader struct {
	epoll   int
	stopped atomic.Bool
	running sync.WaitGroup

	mu    sync.Mutex
	links map[int32]*link
}

func newReader() (*reader, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	r := &reader{epoll: epoll, links: map[int32]*link{}}
	r.running.Go(r.run)
	return r, nil
}

// watch has the link read until it fails, and then ended.
func (r *reader) watch(l *link) {
	if err := l.socket.detach(); err != nil {
		l.end(err)
		return
	}
	// TLS may have read ahead of the greeting.
	err := l.receive(make([]byte, smallBuffer))
	if errors.Is(err, unix.EAGAIN) {
		event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(l.socket.fd)}
		r.mu.Lock()
		r.links[event.Fd] = l
		r.mu.Unlock()
		err = unix.EpollCtl(r.epoll, unix.EPOLL_CTL_ADD, int(event.Fd), &event)
	}
	if err != nil {
		r.end(l, err)
	}
}

func (r *reader) end(l *link, cause error) {
	_ = unix.EpollCtl(r.epoll, unix.EPOLL_CTL_DEL, l.socket.fd, nil) // It fails for one that was never added.
	r.mu.Lock()
	delete(r.links, int32(l.socket.fd))
	r.mu.Unlock()
	l.socket.release()
	l.end(cause)
}

func (r *reader) run() {
	events, buffer := make([]unix.EpollEvent, 256), make([]byte, 64<<10)
	var ready []*link
	for wait, empty := 0, 0; !r.stopped.Load(); {
		n, _ := unix.EpollWait(r.epoll, events, wait) // Only a signal fails it.
		r.mu.Lock()
		ready = ready[:0]
		for _, event := range events[:max(n, 0)] {
			ready = append(ready, r.links[event.Fd])
		}
		r.mu.Unlock()
		for i, l := range ready {
			if i == 0 {
				l.toRead.Fetch()
			}
			if i+1 < len(ready) {
				ready[i+1].toRead.Fetch()
			}
			l.socket.readable, l.socket.hungUp = true, events[i].Events != unix.EPOLLIN
			if err := l.receive(buffer); !errors.Is(err, unix.EAGAIN) {
				r.end(l, err)
			}
		}
		if empty++; n > 0 {
			empty = 0
		}
		if wait = 0; empty > idlePasses {
			wait = int(sweepEvery.Milliseconds())
		} else if n < len(events) {
			time.Sleep(readPause)
		}
	}
}

// close needs all its links to have ended.
func (r *reader) close() {
	r.stopped.Store(true)
	r.running.Wait()
	_ = unix.Close(r.epoll)
}
