//go:build linux && amd64

package sys

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Pair returns both ends of a TCP connection over loopback. They block, and Go's poller does not know them.
func Pair() (a, b *os.File) {
	l := Must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	detach := func(c net.Conn) (f *os.File) {
		defer c.Close()
		Check(Must(c.(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) {
			Check(unix.SetNonblock(int(fd), false))
			f = os.NewFile(uintptr(Must(unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0))), "socket")
		}))
		return f
	}
	return detach(Must(net.Dial("tcp", l.Addr().String()))), detach(Must(l.Accept()))
}

// TestKey signs leaves, certificates and TLS handshakes. It is public, and good only for measuring.
var TestKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// Secure makes a TLS 1.3 handshake.
func Secure(c net.Conn, server bool) *tls.Conn {
	template := &x509.Certificate{DNSNames: []string{"node"}, NotAfter: time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC)}
	der := Must(x509.CreateCertificate(rand.Reader, template, template, TestKey.Public(), TestKey))
	config := &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: TestKey}},
		// Only the cost of records is measured, so nobody's identity is checked.
		InsecureSkipVerify: true, SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
	}
	t := tls.Client(c, config)
	if server {
		t = tls.Server(c, config)
	}
	Check(t.Handshake())
	return t
}

// Socket lets crypto/tls run on an event loop. After Unblock, Read returns only what Fill has
// fetched, and Write keeps its bytes until Drain.
type Socket struct {
	net.Conn // nil: crypto/tls needs only Read and Write
	File     *os.File
	FD       int
	in, out  []byte
	read     int
	looped   bool
}

// ErrEmpty is temporary, so crypto/tls goes on after it.
var ErrEmpty error = unix.EAGAIN

// Unblock ends the handshake's blocking use of the socket.
func (s *Socket) Unblock() {
	s.FD, s.looped, s.in = int(s.File.Fd()), true, make([]byte, 0, 512<<10)
	Check(unix.SetNonblock(s.FD, true))
}

// Fill reads once, and reports false when the connection has ended.
func (s *Socket) Fill() bool {
	n, e := Raw(unix.SYS_READ, s.FD, s.in[:cap(s.in)], 0)
	s.in, s.read = s.in[:max(n, 0)], 0
	return n > 0 || e == unix.EAGAIN
}

// Drain writes once, and reports whether bytes are left.
func (s *Socket) Drain() bool {
	if len(s.out) > 0 {
		n, e := Raw(unix.SYS_WRITE, s.FD, s.out, 0)
		if e != 0 && e != unix.EAGAIN {
			n = len(s.out)
		}
		if n > 0 {
			s.out = s.out[:copy(s.out, s.out[n:])]
		}
	}
	return len(s.out) > 0
}

func (s *Socket) Read(b []byte) (int, error) {
	if !s.looped {
		return s.File.Read(b)
	}
	if s.read == len(s.in) {
		return 0, ErrEmpty
	}
	n := copy(b, s.in[s.read:])
	s.read += n
	return n, nil
}

func (s *Socket) Write(b []byte) (int, error) {
	if !s.looped {
		return s.File.Write(b)
	}
	s.out = append(s.out, b...)
	return len(b), nil
}

// RawConn is a connection on Go's poller whose reads and writes are raw calls. They never block.
type RawConn struct{ *net.TCPConn }

func (c RawConn) Read(b []byte) (n int, err error) {
	var e unix.Errno
	err = Must(c.SyscallConn()).Read(func(fd uintptr) bool {
		n, e = Raw(unix.SYS_READ, int(fd), b, 0)
		return e != unix.EAGAIN
	})
	if err != nil || n <= 0 {
		return 0, net.ErrClosed
	}
	return n, nil
}

func (c RawConn) Write(b []byte) (sent int, err error) {
	err = Must(c.SyscallConn()).Write(func(fd uintptr) bool {
		n, e := Raw(unix.SYS_WRITE, int(fd), b[sent:], 0)
		sent += max(n, 0)
		return sent == len(b) || e != 0 && e != unix.EAGAIN
	})
	return sent, err
}
