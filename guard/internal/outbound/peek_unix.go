//go:build unix

package outbound

import (
	"errors"
	"net"
	"syscall"
)

// hasNothingToRead asks the kernel, without waiting. An end or an error counts as something.
func hasNothingToRead(socket net.Conn) (nothing bool) {
	raw, err := socket.(syscall.Conn).SyscallConn()
	if err != nil {
		return false
	}
	err = raw.Control(func(fd uintptr) {
		// Go's sockets never block.
		_, _, err := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK)
		nothing = errors.Is(err, syscall.EAGAIN)
	})
	return nothing && err == nil
}
