package readloop

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// poller says which sockets have new bytes. Its goroutine waits in Go's poller, and so holds no thread.
type poller struct {
	// sockets is an epoll set. bell is another, which has only the first, and is itself in Go's poller. It rings
	// only during await, so no arrival wakes a thread while the loop is busy.
	sockets, bell int
	// knocker is an eventfd in the first set.
	knocker int
	// wakeBy is the bell's deadline.
	wakeBy   time.Time
	bellFile *os.File
	rings    syscall.RawConn
	events   [1024]unix.EpollEvent
}

func newPoller() (*poller, error) {
	sockets, first := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	bell, second := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	knocker, third := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	knocks := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(knocker)}
	err := errors.Join(first, second, third, unix.SetNonblock(bell, true),
		unix.EpollCtl(sockets, unix.EPOLL_CTL_ADD, knocker, &knocks),
		unix.EpollCtl(bell, unix.EPOLL_CTL_ADD, sockets, &unix.EpollEvent{}))
	p := &poller{sockets: sockets, bell: bell, knocker: knocker, bellFile: os.NewFile(uintptr(bell), "epoll")}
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
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, //nolint:gosec // The kernel keeps to the array.
		uintptr(p.sockets), uintptr(unsafe.Pointer(&p.events)), uintptr(len(p.events)), 0, 0, 0)
	if errno != 0 {
		return nil // The events stay for the next call.
	}
	return p.events[:n]
}

// knock ends an await. Any goroutine may call it, until close.
func (p *poller) knock() {
	_, _ = unix.Write(p.knocker, []byte{1, 0, 0, 0, 0, 0, 0, 0}) // The count is never read, and takes ages to fill.
}

// await returns no events only after interrupt, or at the deadline if that is not zero.
func (p *poller) await(deadline time.Time) (events []unix.EpollEvent) {
	if !deadline.Equal(p.wakeBy) {
		p.wakeBy = deadline
		_ = p.bellFile.SetReadDeadline(deadline) // It fails only after interrupt.
	}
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
	_, _ = unix.Close(p.sockets), unix.Close(p.knocker)
}
