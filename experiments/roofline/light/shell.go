//go:build linux && amd64

package main

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rootfence/rootfence/experiments/roofline/sys"
)

// A frame is its length in three bytes, its kind, and its body.
const (
	fEffect = iota
	fAnswer
	fAppend
	fAck
	fCall
	fCalled
	fRevoke
	fFence
	fLeaf
	fAcknowledged
	fCertificate
)

const maxFrame = 1 << 24

var le = binary.LittleEndian

func appendFrame(b []byte, kind uint32, parts ...[]byte) []byte {
	size := 0
	for _, p := range parts {
		size += len(p)
	}
	if size >= maxFrame {
		panic("overloaded: the prototype refuses nothing, and an entry has outgrown a frame")
	}
	b = le.AppendUint32(b, uint32(size)<<8|kind)
	for _, p := range parts {
		b = append(b, p...)
	}
	return b
}

// core is what a shell runs. A frame's body is valid until the next step has ended.
type core interface {
	frame(from *link, kind uint32, body []byte)
	// step does all that is due, and returns when it next has to run.
	step(now int64) int64
}

type link struct {
	id       int
	tls      *tls.Conn
	socket   *sys.Socket
	in, out  []byte
	consumed int
	blocked  bool
	events   uint32
	writes   chan []byte
}

func (l *link) send(kind uint32, parts ...[]byte) { l.out = appendFrame(l.out, kind, parts...) }

// endpoint has the connections of a node or a client, and runs its core in one of two ways.
type endpoint struct {
	links    []*link
	byID     map[int]*link
	messages float64
	epoll    int
	events   chan func()
}

func connect(id int, files []*os.File, goroutines bool) *endpoint {
	e := &endpoint{byID: map[int]*link{}, epoll: sys.Must(unix.EpollCreate1(0))}
	if goroutines {
		e.events = make(chan func(), 4096)
	}
	var all sync.WaitGroup
	for i, other := range neighbours(id) {
		l := &link{id: other, events: unix.EPOLLIN}
		e.links, e.byID[other] = append(e.links, l), l
		all.Go(func() {
			if goroutines {
				conn := sys.RawConn{TCPConn: sys.Must(net.FileConn(files[i])).(*net.TCPConn)}
				l.tls = sys.Secure(&corked{Conn: conn, in: bufio.NewReaderSize(conn, 256<<10)}, id < other)
				l.writes = make(chan []byte, 4096)
				return
			}
			l.socket, l.in = &sys.Socket{File: files[i]}, make([]byte, 0, 1<<20)
			l.tls = sys.Secure(l.socket, id < other)
			l.socket.Unblock()
			e.watch(unix.EPOLL_CTL_ADD, l.socket.FD, i, unix.EPOLLIN)
		})
	}
	all.Wait()
	return e
}

func (e *endpoint) watch(op, fd, number int, events uint32) {
	sys.Check(unix.EpollCtl(e.epoll, op, fd, &unix.EpollEvent{Events: events, Fd: int32(number)}))
}

// flush sends each peer all that waits for it, as one message.
func (e *endpoint) flush() {
	for i, l := range e.links {
		if len(l.out) == 0 && !l.blocked {
			continue
		}
		e.messages++
		if l.writes != nil {
			l.writes <- l.out
			l.out = make([]byte, 0, len(l.out))
			continue
		}
		_, _ = l.tls.Write(l.out) // It fails only once the peer has ended.
		l.out = l.out[:0]
		if blocked := l.socket.Drain(); blocked != l.blocked {
			l.blocked = blocked
			e.watch(unix.EPOLL_CTL_MOD, l.socket.FD, i, map[bool]uint32{true: unix.EPOLLOUT}[blocked]|l.events)
		}
	}
}

// split visits the whole frames of b, and returns their length.
func split(b []byte, visit func(kind uint32, body []byte)) (used int) {
	for len(b)-used >= 4 {
		head := le.Uint32(b[used:])
		next := used + 4 + int(head>>8)
		if next > len(b) {
			break
		}
		visit(head&255, b[used+4:next])
		used = next
	}
	return used
}

func (e *endpoint) run(c core) {
	if e.events != nil {
		e.runGoroutines(c)
		return
	}
	events := make([]unix.EpollEvent, 256)
	for now := sys.Now(); now < end+rest; now = sys.Now() {
		wakeAt := min(c.step(now), end+rest)
		for _, event := range sys.Wait(e.epoll, events, wakeAt-sys.Now()) {
			if event.Fd >= 0 && event.Events&unix.EPOLLIN != 0 {
				e.links[event.Fd].receive(c.frame)
			}
		}
	}
}

func (l *link) receive(frame func(*link, uint32, []byte)) {
	l.in = l.in[:copy(l.in, l.in[l.consumed:])]
	l.socket.Fill()
	for n, err := 0, error(nil); err == nil; l.in = l.in[:len(l.in)+n] {
		l.in = slices.Grow(l.in, 16<<10)
		n, err = l.tls.Read(l.in[len(l.in):cap(l.in)])
	}
	l.consumed = split(l.in, func(kind uint32, body []byte) { frame(l, kind, body) })
}

// corked puts the records of a message into one system call, once it has a buffer.
type corked struct {
	net.Conn
	in  *bufio.Reader
	out []byte
}

func (c *corked) Read(b []byte) (int, error) { return c.in.Read(b) }

func (c *corked) Write(b []byte) (int, error) {
	if c.out == nil {
		return c.Conn.Write(b)
	}
	c.out = append(c.out, b...)
	return len(b), nil
}

// runGoroutines has the product's shape: a reader and a writer for each connection, around one actor.
func (e *endpoint) runGoroutines(c core) {
	for _, l := range e.links {
		go func() {
			c := l.tls.NetConn().(*corked)
			c.out = []byte{}
			for b := range l.writes {
				// These fail only once the peer has ended.
				_, _ = l.tls.Write(b)
				_, _ = c.Conn.Write(c.out)
				c.out = c.out[:0]
			}
		}()
		go func() {
			for b, have := sys.Map[byte](2*maxFrame, false), 0; ; {
				n, err := l.tls.Read(b[have:])
				if err != nil {
					return
				}
				if have += n; n == 16<<10 && have < 1<<20 && l.tls.NetConn().(*corked).in.Buffered() > 0 {
					continue
				}
				if whole := slices.Clone(b[:split(b[:have], func(uint32, []byte) {})]); len(whole) > 0 {
					have = copy(b, b[len(whole):have])
					e.events <- func() { split(whole, func(kind uint32, body []byte) { c.frame(l, kind, body) }) }
				}
			}
		}()
	}
	timer := time.NewTimer(0)
	for now := sys.Now(); now < end+rest; now = sys.Now() {
		timer.Reset(time.Duration(min(c.step(now), end+rest) - sys.Now()))
		select {
		case event := <-e.events:
			event()
		case <-timer.C:
		}
		for range len(e.events) {
			(<-e.events)()
		}
	}
}
