package readloop

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"testing"
	"testing/synctest"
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
			s.Lend(Pipelined, func(Pressure, Worker) bool { return true })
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
				s.Lend(Line(i)%lineCount, func(Pressure, Worker) bool {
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

func loneLoop() *loop {
	p := &loop{set: new(set)}
	p.set.loops = []*loop{p}
	p.set.active.Store(1)
	return p
}

// pressures has a loop serve that many sockets, all ready at once, on a simulated clock. Each reader takes the cost.
// It returns how many readers were told each pressure.
func pressures(t *testing.T, in Line, sockets int, cost func(turn int) time.Duration) (told [Shedding + 1]int) {
	pair := must.Get(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK, 0))
	defer unix.Close(pair[0])
	defer unix.Close(pair[1])
	zeros := pair[0]
	must.Get(unix.Write(pair[1], make([]byte, sockets)))
	synctest.Test(t, func(*testing.T) {
		p := loneLoop()
		var q line
		for i := range sockets {
			l := &loan{socket: &Socket{loops: p.set}, fd: zeros, line: in}
			l.socket.loan, l.reader = l, func(pressure Pressure, _ Worker) bool {
				time.Sleep(cost(i))
				told[pressure], l.socket.loan = told[pressure]+1, nil
				return false
			}
			q.waiting = append(q.waiting, turn{l, time.Now()})
		}
		for left := sockets; left > 0; {
			left = p.serve(&q, make([]byte, 1))
		}
	})
	return told
}

func TestALoopThatIsBehindShedsPipelinedWorkButNeverAll(t *testing.T) {
	const cost, late = 100 * time.Microsecond, 5000
	const calm = int((longWait + behindAfter) / cost)
	each := func(int) time.Duration { return cost }
	told := pressures(t, Pipelined, calm+late, each)
	if told[Calm] != calm+manySockets-1 || told[Behind] < 3*int(tick/cost) || told[Shedding] < late/2 {
		t.Errorf("the readers were told %v", told)
	}
	if told := pressures(t, OneAtATime, calm+late, each); told[Calm] != calm+late {
		t.Errorf("readers of one call at a time were told %v", told)
	}
}

func TestNeitherAPauseNorAFewSlowReadersCountAsBeingBehind(t *testing.T) {
	paused := pressures(t, Pipelined, 10_000, func(turn int) time.Duration {
		if turn == 0 {
			return time.Minute
		}
		return 50 * time.Microsecond
	})
	slow := pressures(t, Pipelined, 50, func(int) time.Duration { return time.Second })
	if paused[Calm] != 10_000 || slow[Calm] != 50 {
		t.Errorf("after a pause the readers were told %v, and slow ones %v", paused, slow)
	}
}

func TestGuestsWaitOnlyWhileALoopHasABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Socket{loops: loneLoop().set}
		s.AwaitRound(Request, nil)
		s.loop().guests.release(true)
		gone := make(chan struct{})
		close(gone)
		s.AwaitRound(Request, gone)
		for range guestsPerRound[Request] + 1 {
			go s.AwaitRound(Request, nil)
		}
		synctest.Wait()
		first, second := s.loop().guests.release(true), s.loop().guests.release(false)
		if first != 1 || second != 0 {
			t.Errorf("two rounds left %d and %d guests waiting", first, second)
		}
		s.AwaitRound(Request, nil)
	})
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
