package connlimit

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// LimitUnsent has the kernel hold only about so many bytes that it cannot send yet. A Write then follows its reader
// closely, whereas it would otherwise wait until a third of some megabytes had been read.
func (c *Conn) LimitUnsent(bytes int) {
	if c == nil {
		return
	}
	// A socket that refuses keeps the kernel's own limit.
	limit := func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes) }
	switch socket := c.Conn.(type) {
	case interface{ Control(func(fd uintptr)) }:
		socket.Control(limit)
	case syscall.Conn:
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(limit)
		}
	}
}
