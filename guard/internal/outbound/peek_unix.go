//go:build unix

package outbound

import (
	"errors"
	"syscall"
)

// hasEmptySocket counts an end or an error as something to read. Go's sockets never block.
func (c *conn) hasEmptySocket() (isEmpty bool) {
	raw, err := c.socket.Conn.(syscall.Conn).SyscallConn()
	return err == nil && raw.Control(func(fd uintptr) {
		_, _, err := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK)
		isEmpty = errors.Is(err, syscall.EAGAIN)
	}) == nil && isEmpty
}
