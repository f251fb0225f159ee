package readloop

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// keptBuffer is the most memory that a wire keeps for its next bytes.
const keptBuffer = 256 << 10

// transfer reads or writes a socket that never blocks, so the scheduler need not hear of it.
func transfer(call uintptr, fd int, p []byte) (int, syscall.Errno) {
	n, _, errno := unix.RawSyscall6(call, //nolint:gosec // The kernel keeps to the slice.
		uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), 0
}

// duplicate returns a descriptor of its own for the socket. Nothing else takes a socket from Go's poller.
func duplicate(conn net.Conn) (fd int, err error) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return 0, errors.New("the connection has no socket")
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0, err
	}
	closed := raw.Control(func(own uintptr) { fd, err = unix.FcntlInt(own, unix.F_DUPFD_CLOEXEC, 0) })
	return fd, errors.Join(closed, err)
}

// restore closes the descriptor, and gives its socket to Go's poller.
func restore(fd int) (net.Conn, error) {
	file := os.NewFile(uintptr(fd), "")
	defer file.Close()
	return net.FileConn(file)
}

// wire implements Wire. Its Conn is closed while it is adopted, which is while ready is set.
type wire struct {
	net.Conn
	loop   *loop
	fd     int
	ready  func()
	unsent []byte
	// readable says that the kernel may have bytes. After hungUp it announces nothing more, so that stays set.
	readable, hungUp bool
}

func (p *loop) Wrap(conn net.Conn) Wire { return &wire{Conn: conn, loop: p} }

func (w *wire) Adopt(ready func()) (err error) {
	defer w.Conn.Close()
	if w.fd, err = duplicate(w.Conn); err != nil {
		return err
	}
	// A new socket has room, so the poller announces it at once.
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(w.fd)}
	if err = unix.EpollCtl(w.loop.poller.sockets, unix.EPOLL_CTL_ADD, w.fd, &event); err != nil {
		return errors.Join(err, unix.Close(w.fd))
	}
	w.ready, w.loop.wires[w.fd] = ready, w
	return nil
}

// serve follows an event. The wire may have been closed since.
func (w *wire) serve() {
	if w.ready != nil {
		w.Send()
		w.ready()
	}
}

func (w *wire) Read(p []byte) (int, error) {
	if w.ready == nil {
		return w.Conn.Read(p)
	}
	if !w.readable {
		return 0, ErrDrained
	}
	n, errno := transfer(unix.SYS_RECVFROM, w.fd, p)
	switch w.readable = n == len(p) || w.hungUp; {
	case errno != 0:
		return 0, errno
	case n == 0 && len(p) > 0:
		return 0, io.EOF
	}
	return n, nil
}

func (w *wire) Write(p []byte) (int, error) {
	if w.ready == nil {
		return w.Conn.Write(p)
	}
	w.unsent = append(w.unsent, p...)
	return len(p), nil
}

func (w *wire) Send() {
	if len(w.unsent) == 0 {
		return
	}
	n, _ := transfer(unix.SYS_SENDTO, w.fd, w.unsent) // The reader hears of a broken connection too.
	switch {
	case n < len(w.unsent):
		w.unsent = w.unsent[n:]
	case cap(w.unsent) > keptBuffer:
		w.unsent = nil
	default:
		w.unsent = w.unsent[:0]
	}
}

func (w *wire) Unsent() int { return len(w.unsent) }

// leave reports whether the wire was adopted.
func (w *wire) leave() bool {
	if w.ready == nil {
		return false
	}
	_ = unix.EpollCtl(w.loop.poller.sockets, unix.EPOLL_CTL_DEL, w.fd, nil) // It is in the set.
	delete(w.loop.wires, w.fd)
	w.ready, w.unsent = nil, nil
	return true
}

func (w *wire) IsQuiet() bool {
	var one [1]byte
	_, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, //nolint:gosec // The kernel keeps to the one byte.
		uintptr(w.fd), uintptr(unsafe.Pointer(&one)), uintptr(len(one)), unix.MSG_PEEK, 0, 0)
	return errno == unix.EAGAIN
}

func (w *wire) Release() (_ net.Conn, unsent []byte) {
	if unsent = w.unsent; w.leave() {
		if conn, err := restore(w.fd); err == nil {
			w.Conn = conn
		}
	}
	return w.Conn, unsent
}

func (w *wire) Close() error {
	if w.leave() {
		return unix.Close(w.fd)
	}
	return w.Conn.Close()
}
