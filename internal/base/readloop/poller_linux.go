package readloop

import (
	"errors"
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// poller says which sockets have new bytes. Its goroutine waits in Go's poller, and so holds no thread.
type poller struct {
	// sockets is an epoll set. bell is another, which has only the first, and is itself in Go's poller. It rings
	// only during await, so no arrival wakes a thread while the loop is busy.
	sockets, bell int
	bellFile      *os.File
	rings         syscall.RawConn
	events        [256]unix.EpollEvent
}

func newPoller() (*poller, error) {
	sockets, first := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	bell, second := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	err := errors.Join(first, second, unix.SetNonblock(bell, true),
		unix.EpollCtl(bell, unix.EPOLL_CTL_ADD, sockets, &unix.EpollEvent{}))
	p := &poller{sockets: sockets, bell: bell, bellFile: os.NewFile(uintptr(bell), "epoll")}
	if err == nil {
		p.rings, err = p.bellFile.SyscallConn()
	}
	if err != nil {
		p.close()
		return nil, fmt.Errorf("creating an epoll set: %w", err)
	}
	return p, nil
}

// poll never waits. Its result is valid until the next poll or await.
func (p *poller) poll() []unix.EpollEvent {
	n, _ := unix.EpollWait(p.sockets, p.events[:], 0) // The events stay for the next call.
	return p.events[:max(n, 0)]
}

// await returns no events only after interrupt.
func (p *poller) await() (events []unix.EpollEvent) {
	// The bell need not ring for what arrived before it was armed, so the first poll comes after that.
	p.ringFor(unix.EPOLLIN)
	defer p.ringFor(0)
	_ = p.rings.Read(func(uintptr) bool {
		events = p.poll()
		return len(events) > 0
	})
	return events
}

func (p *poller) ringFor(events uint32) {
	// To change an entry takes no memory, so it cannot fail.
	_ = unix.EpollCtl(p.bell, unix.EPOLL_CTL_MOD, p.sockets, &unix.EpollEvent{Events: events})
}

// interrupt ends this and every later await. Any goroutine may call it.
func (p *poller) interrupt() { p.bellFile.Close() }

func (p *poller) close() {
	p.interrupt()
	_ = unix.Close(p.sockets)
}
