package readloop

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/test/must"
)

func listen(ctx context.Context, t *testing.T) net.Listener {
	l := must.Get(Listener(ctx, must.Get(net.Listen("tcp", "127.0.0.1:0")), nil))
	t.Cleanup(func() { l.Close() })
	return l
}

func connect(t *testing.T, l net.Listener) (caller net.Conn, s *Socket) {
	caller, s = must.Get(net.Dial("tcp", l.Addr().String())), must.Get(l.Accept()).(*Socket)
	t.Cleanup(func() {
		caller.Close()
		s.Close()
	})
	return caller, s
}

func (s *Socket) awaitLoan(t *testing.T) {
	for lent := false; !lent; pause.For(t.Context(), time.Millisecond) {
		s.mu.Lock()
		lent = s.loan != nil
		s.mu.Unlock()
	}
}

func TestWhateverEndsALoanIsSeenByTheNextRead(t *testing.T) {
	type ends struct {
		caller net.Conn
		socket *Socket
		stop   func()
	}
	for name, c := range map[string]struct {
		end  func(ends)
		want error
	}{
		"the caller leaves": {func(e ends) { e.caller.Close() }, io.EOF},
		"a close":           {func(e ends) { e.socket.Close() }, net.ErrClosed},
		"an eviction":       {func(e ends) { _, _ = e.socket.SetLinger(0), e.socket.Close() }, net.ErrClosed},
		"a deadline":        {func(e ends) { _ = e.socket.SetReadDeadline(time.Now()) }, os.ErrDeadlineExceeded},
		"a write":           {func(e ends) { must.Get(e.socket.Write([]byte("x"))) }, nil},
		"the loop's end":    {func(e ends) { e.stop() }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			caller, s := connect(t, listen(ctx, t))
			var ending sync.WaitGroup
			ending.Go(func() {
				s.awaitLoan(t)
				c.end(ends{caller, s, stop})
			})
			s.Lend(Pipelined, func(Worker) bool { return true })
			ending.Wait()
			if c.want == nil {
				must.Get(caller.Write([]byte("y")))
			}
			if _, err := s.Read(make([]byte, 1)); !errors.Is(err, c.want) {
				t.Errorf("got %v, want %v", err, c.want)
			}
		})
	}
}

func TestNoByteIsLostAsLoansBeginAndEnd(t *testing.T) {
	l := listen(t.Context(), t)
	var all sync.WaitGroup
	for i := range 8 {
		caller, s := connect(t, l)
		sent := make([]byte, 16*readSize)
		must.Get(rand.Read(sent))
		all.Go(func() {
			for rest := sent; len(rest) > 0; {
				rest = rest[must.Get(caller.Write(rest[:min(len(rest), 700<<i)])):]
			}
		})
		all.Go(func() {
			for range 200 {
				must.Get(s.Write([]byte("x")))
			}
		})
		all.Go(func() {
			var got bytes.Buffer
			for got.Len() < len(sent) {
				limit := min(got.Len()+readSize*3/2, len(sent))
				s.Lend(Line(i)%lineCount, func(Worker) bool {
					_, err := io.CopyN(&got, s, int64(limit-got.Len()))
					return errors.Is(err, ErrDrained)
				})
				must.Get(io.CopyN(&got, s, int64(min(3, len(sent)-got.Len()))))
			}
			if !bytes.Equal(got.Bytes(), sent) {
				t.Errorf("connection %d has other bytes than were sent", i)
			}
		})
	}
	all.Wait()
}

func TestOnlyManySocketsThatWaitLongAreABacklog(t *testing.T) {
	for name, c := range map[string]struct {
		sockets int
		waited  time.Duration
		want    bool
	}{
		"a crowd that waits long": {manySockets, longWait, true},
		"a crowd that has come":   {10_000, longWait / 2, false},
		"a few slow readers":      {manySockets - 1, time.Minute, false},
	} {
		for in := range lineCount {
			p := loop{began: time.Now()}
			p.lines[in].waiting = slices.Repeat([]turn{{since: p.began.Add(-c.waited)}}, c.sockets)
			if got := p.HasBacklog(); got != c.want {
				t.Errorf("%s in line %d is a backlog: %v", name, in, got)
			}
		}
	}
}

func TestALoopThatWasKeptWaitingCountsThatAgainstItsSockets(t *testing.T) {
	loans := map[int]*loan{1: {socket: new(Socket)}, 2: {socket: new(Socket)}}
	p := loop{poller: new(poller), loans: loans, polledAt: time.Now().Add(-time.Hour)}
	p.enqueue([]unix.EpollEvent{{Fd: 1, Events: unix.EPOLLIN}})
	p.polledAt = time.Now().Add(-time.Hour)
	p.fallAsleep()
	p.enqueue([]unix.EpollEvent{{Fd: 2, Events: unix.EPOLLIN}})
	turns := p.lines[0].waiting
	kept, slept := time.Since(turns[0].since), time.Since(turns[1].since)
	if kept < time.Hour/2 || slept > time.Hour/4 {
		t.Errorf("the sockets have waited for %v and %v", kept, slept)
	}
}

func TestASocketDoesNotWaitBehindThoseThatWereSetAside(t *testing.T) {
	const flood = 200
	for in := range lineCount {
		l := listen(t.Context(), t)
		var p *loop
		var callers []net.Conn
		var read []int
		var all sync.WaitGroup
		for i := range flood + 1 {
			caller, s := connect(t, l)
			if callers = append(callers, caller); i < flood {
				s.SetAside()
			}
			s.number = 0 // One loop has them all.
			p = s.loop()
			all.Go(func() {
				s.Lend(in, func(Worker) bool {
					n, _ := s.Read(make([]byte, 1))
					if n > 0 {
						read = append(read, i)
					}
					return n == 0
				})
			})
			s.awaitLoan(t)
		}
		p.Post(func() {
			for _, caller := range callers {
				must.Get(caller.Write([]byte("x")))
			}
			time.Sleep(100 * time.Millisecond) // The kernel may deliver them later.
		})
		if all.Wait(); slices.Index(read, flood) > flood/2 {
			t.Errorf("in line %d, the other socket was read after %d of the flood's", in, slices.Index(read, flood))
		}
	}
}

func TestASocketTellsHowLongItsCallerWaitedAfterAnAnswer(t *testing.T) {
	const waits = 100 * time.Millisecond
	caller, s := connect(t, listen(t.Context(), t))
	began := time.Now()
	must.Get(s.Write([]byte("answer")))
	time.Sleep(waits)
	must.Get(caller.Write([]byte("x")))
	must.Get(s.Read(make([]byte, 1)))
	took := time.Since(began)
	time.Sleep(waits) // The process is late.
	if silence, isKnown := s.Silence(); !isKnown || silence < waits/2 || silence > took+waits/2 {
		t.Errorf("the caller waited for %v to %v, and the socket says %v, %v", waits, took, silence, isKnown)
	}
}

func TestNoArrivalRingsTheBellOfALoopThatIsAwake(t *testing.T) {
	p := must.Get(newPoller())
	defer p.close()
	arrivals := must.Get(unix.Eventfd(0, unix.EFD_CLOEXEC))
	defer unix.Close(arrivals)
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET}
	must.Do(t, unix.EpollCtl(p.sockets, unix.EPOLL_CTL_ADD, arrivals, &event))
	arrive := func() { must.Get(unix.Write(arrivals, []byte{0, 0, 0, 1, 0, 0, 0, 0})) }
	time.AfterFunc(20*time.Millisecond, arrive)
	p.await(time.Time{})
	arrive()
	if rings, _ := unix.EpollWait(p.bell, make([]unix.EpollEvent, 1), 0); rings > 0 || len(p.poll()) != 1 {
		t.Errorf("the bell rang %d times, or the arrival was lost", rings)
	}
}
