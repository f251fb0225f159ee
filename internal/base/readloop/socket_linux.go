package readloop

import (
	"bytes"
	"context"
	"errors"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Listener returns a listener whose TCP connections are Sockets. Once ctx has ended, none is lent any more.
func Listener(ctx context.Context, inner net.Listener) (net.Listener, error) {
	l := &listener{Listener: inner}
	// Go looks at its own poller promptly only while some thread has nothing else to do.
	threads := runtime.GOMAXPROCS(0)
	for range threads - threads/4 {
		p, err := newPoller()
		if err != nil {
			return nil, err
		}
		each := &loop{poller: p, loans: map[int]*loan{}}
		l.loops = append(l.loops, each)
		go each.run(ctx)
	}
	return l, nil
}

type listener struct {
	net.Listener
	loops []*loop
	turn  atomic.Uint64
}

func (l *listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if tcp, ok := conn.(*net.TCPConn); ok {
		next := l.loops[l.turn.Add(1)%uint64(len(l.loops))]
		return &Socket{loop: next, conn: tcp, local: tcp.LocalAddr(), remote: tcp.RemoteAddr()}, nil
	}
	return conn, err
}

// Socket is a TCP connection that can be lent to a loop. Only one goroutine at a time may call Read or Lend.
type Socket struct {
	loop          *loop
	local, remote net.Addr

	// These belong to whoever reads. arrived is what the loop has taken from the kernel, and Read has not returned.
	arrived []byte
	inLend  bool

	mu sync.Mutex
	// conn is closed during a loan, which has a descriptor of its own. Nothing else takes a socket from Go's poller.
	conn            *net.TCPConn
	loan            *loan
	writers         int
	readBy, writeBy time.Time
}

// loan is a socket's time at its loop.
type loan struct {
	socket *Socket
	fd     int
	line   Line
	reader Reader
	// busy counts the loan itself, and the call of its reader that is under way.
	busy sync.WaitGroup
	// queued belongs to the loop.
	queued bool
}

// Lend has the reader called at once, and then whenever bytes have arrived. It returns when the loan has ended, or
// if none can begin. The caller then reads on, and so learns of any error.
func (s *Socket) Lend(line Line, reader Reader) {
	s.inLend = true
	// The kernel will not announce what TLS has read ahead.
	if l := (&loan{socket: s, line: line, reader: reader}); reader(Calm) && s.begin(l) {
		l.busy.Wait()
	}
	s.inLend = false
}

func (s *Socket) begin(l *loan) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.writers > 0 || !s.readBy.IsZero() {
		return false
	}
	err := net.ErrClosed
	s.control(func(fd uintptr) { l.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if err != nil {
		return false
	}
	if !s.loop.add(l) {
		_ = unix.Close(l.fd)
		return false
	}
	l.busy.Add(1)
	s.loan = l
	s.conn.Close()
	return true
}

// control does nothing if conn is closed. It needs the lock.
func (s *Socket) control(do func(fd uintptr)) {
	if raw, err := s.conn.SyscallConn(); err == nil {
		_ = raw.Control(do)
	}
}

// endLoan returns the loan's descriptor, to be closed. It needs the lock.
func (s *Socket) endLoan() int {
	l := s.loan
	s.loan = nil
	s.loop.remove(l)
	l.busy.Done()
	return l.fd
}

// recall gives the socket back to Go's poller. A process with no descriptor to spare loses it. It needs the lock.
func (s *Socket) recall() {
	if s.loan == nil {
		return
	}
	file := os.NewFile(uintptr(s.endLoan()), "")
	defer file.Close()
	if conn, err := net.FileConn(file); err == nil {
		s.conn = conn.(*net.TCPConn)
		_ = conn.SetWriteDeadline(s.writeBy) // It fails only on a closed socket.
	}
}

func (l *loan) recall() {
	l.socket.mu.Lock()
	defer l.socket.mu.Unlock()
	if l.socket.loan == l {
		l.socket.recall()
	}
}

// serve reads once into the buffer, and calls the reader. It reports whether the kernel may have more.
func (l *loan) serve(buffer []byte, pressure Pressure) (more bool) {
	s := l.socket
	s.mu.Lock()
	if s.loan != l {
		s.mu.Unlock()
		return false
	}
	l.busy.Add(1)
	defer l.busy.Done()
	n, err := syscall.Read(l.fd, buffer)
	s.mu.Unlock()
	if errors.Is(err, syscall.EAGAIN) {
		return false
	}
	if s.arrived = buffer[:max(n, 0)]; n > 0 && l.reader(pressure) {
		return n == len(buffer)
	}
	s.arrived = bytes.Clone(s.arrived)
	l.recall()
	return false
}

func (s *Socket) Read(p []byte) (int, error) {
	if len(s.arrived) > 0 {
		n := copy(p, s.arrived)
		if s.arrived = s.arrived[n:]; len(s.arrived) == 0 {
			s.arrived = nil
		}
		return n, nil
	}
	if s.inLend {
		return 0, ErrDrained
	}
	s.mu.Lock()
	conn := s.conn
	s.mu.Unlock()
	return conn.Read(p)
}

// TryWrite returns how many of the bytes the kernel took at once. It ends no loan.
func (s *Socket) TryWrite(p []byte) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.loan != nil {
		n, _ := syscall.Write(s.loan.fd, p)
		return max(n, 0)
	}
	var n int
	s.control(func(fd uintptr) { n, _ = syscall.Write(int(fd), p) })
	return max(n, 0)
}

func (s *Socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	s.recall()
	conn := s.conn
	s.writers++
	s.mu.Unlock()
	n, err := conn.Write(p)
	s.mu.Lock()
	s.writers--
	s.mu.Unlock()
	return n, err
}

// Close also ends a loan.
func (s *Socket) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.loan != nil {
		return unix.Close(s.endLoan())
	}
	return s.conn.Close()
}

// SetLinger is that of net.TCPConn.
func (s *Socket) SetLinger(seconds int) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.recall()
	return s.conn.SetLinger(seconds)
}

// SetReadDeadline ends a loan, and no other begins while a deadline is set.
func (s *Socket) SetReadDeadline(t time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.recall()
	s.readBy = t
	return s.conn.SetReadDeadline(t)
}

// SetWriteDeadline implements net.Conn.
func (s *Socket) SetWriteDeadline(t time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.writeBy = t; s.loan != nil {
		return nil
	}
	return s.conn.SetWriteDeadline(t)
}

// SetDeadline implements net.Conn.
func (s *Socket) SetDeadline(t time.Time) error {
	return errors.Join(s.SetReadDeadline(t), s.SetWriteDeadline(t))
}

// LocalAddr implements net.Conn.
func (s *Socket) LocalAddr() net.Addr { return s.local }

// RemoteAddr implements net.Conn.
func (s *Socket) RemoteAddr() net.Addr { return s.remote }
