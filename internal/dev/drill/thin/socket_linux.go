package thin

import (
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// socket is an ordinary connection until it is detached. From then on its reads never wait.
type socket struct {
	net.Conn
	// These belong to the reader's goroutine. After hungUp the kernel announces nothing more.
	readable, hungUp bool

	// mu keeps the descriptor from being closed, and so given to another socket, during a system call.
	mu       sync.RWMutex
	fd       int
	detached bool
}

// detach takes the socket from Go's poller, which would wake a thread for each answer.
func (s *socket) detach() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer s.Conn.Close()
	raw, err := s.Conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(fd uintptr) { s.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	err = errors.Join(closed, err)
	s.detached = err == nil
	return err
}

// transfer makes a system call that cannot block, so the scheduler need not know of it.
func (s *socket) transfer(call uintptr, p []byte) (int, syscall.Errno) {
	n, _, errno := unix.RawSyscall6(call,
		uintptr(s.fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), unix.MSG_NOSIGNAL, 0, 0)
	return max(int(n), 0), errno
}

func (s *socket) Read(p []byte) (int, error) {
	if !s.detached {
		return s.Conn.Read(p)
	}
	if !s.readable {
		return 0, unix.EAGAIN // It is temporary, so crypto/tls keeps its state.
	}
	n, errno := s.transfer(unix.SYS_RECVFROM, p)
	s.readable = n == len(p) || s.hungUp
	switch {
	case errno != 0:
		return 0, errno
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}

func (s *socket) Write(p []byte) (written int, _ error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if !s.detached {
		return s.Conn.Write(p)
	}
	for written < len(p) {
		n, errno := s.transfer(unix.SYS_SENDTO, p[written:])
		written += n
		if errno == unix.EAGAIN {
			// The next write reports any failure.
			_, _ = unix.Poll([]unix.PollFd{{Fd: int32(s.fd), Events: unix.POLLOUT}}, -1)
		} else if errno != 0 {
			return written, errno
		}
	}
	return written, nil
}

// Close breaks the connection. The reader then finds it ended, and releases it.
func (s *socket) Close() error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if !s.detached {
		return s.Conn.Close()
	}
	return unix.Shutdown(s.fd, unix.SHUT_RDWR)
}

func (s *socket) release() {
	s.Close() // This ends a write that waits.
	s.mu.Lock()
	defer s.mu.Unlock()
	_ = unix.Close(s.fd)
	s.fd = -1
}
