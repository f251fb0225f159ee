//go:build unix

package outbound

import (
	"errors"
	"syscall"
)

// Read first waits without taking anything, so that drained is never true while data is on its way to net/http.
func (s *socket) Read(p []byte) (int, error) {
	raw, err := s.Conn.(syscall.Conn).SyscallConn()
	if err == nil {
		err = raw.Read(func(fd uintptr) (done bool) {
			s.drained.Store(hasNothingToRead(fd))
			return !s.drained.Load()
		})
	}
	if err != nil {
		return 0, err
	}
	return s.Conn.Read(p)
}

// isQuiet asks the kernel too, since the reader may not have woken yet.
func (s *socket) isQuiet() (quiet bool) {
	raw, err := s.Conn.(syscall.Conn).SyscallConn()
	return err == nil && raw.Control(func(fd uintptr) { quiet = hasNothingToRead(fd) }) == nil &&
		quiet && s.drained.Load()
}

// hasNothingToRead counts an end or an error as something. Go's sockets never block.
func hasNothingToRead(fd uintptr) bool {
	_, _, err := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK)
	return errors.Is(err, syscall.EAGAIN)
}
