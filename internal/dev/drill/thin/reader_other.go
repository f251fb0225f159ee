//go:build !linux

package thin

import "net"

type socket struct{ net.Conn }

// reader gives each link a goroutine, where there is no epoll.
type reader struct{}

func newReader() (*reader, error) { return new(reader), nil }

func (*reader) watch(l *link) {
	go func() { l.end(l.receive(make([]byte, smallBuffer))) }()
}

func (*reader) close() {}
