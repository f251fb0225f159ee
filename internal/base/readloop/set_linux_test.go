package readloop

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/rootfence/rootfence/test/must"
)

func TestTheLoopsInUseFollowTheLoad(t *testing.T) {
	now := time.Unix(1, 0)
	s := &set{loops: make([]*loop, 3), judgedAt: now}
	s.active.Store(1)
	for _, step := range []struct {
		load  float64
		lasts time.Duration
		want  int32
	}{
		{0.6, time.Minute, 1}, {1.2, 200 * time.Millisecond, 2}, {1.2, time.Minute, 2}, {5, time.Second, 3},
		{0.1, time.Second, 3}, {1.2, time.Minute, 3}, {0.9, 3 * time.Second, 2}, {0, 3 * time.Second, 1},
	} {
		for end := now.Add(step.lasts); now.Before(end); now = now.Add(Tick) {
			s.notePass(time.Duration(float64(Tick)*min(step.load, float64(s.active.Load()))), 0, now)
		}
		if got := s.active.Load(); got != step.want {
			t.Fatalf("after %+v there are %d loops", step, got)
		}
	}
}

// named is a worker that only shows which loop calls.
type named struct{ Loop }

func (named) Flush() time.Time { return time.Time{} }
func (named) Open() int        { return 0 }
func (named) Stop()            {}

func listenWithWorkers(t *testing.T) (net.Listener, *set) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	inner := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	l := must.Get(Listener(t.Context(), inner, func(p Loop) Worker { return named{p} }))
	t.Cleanup(func() { l.Close() })
	return l, l.(*listener).loops
}

func TestALoanMovesBetweenLoopsAndLosesNoByte(t *testing.T) {
	l, loops := listenWithWorkers(t)
	caller, s := connect(t, l)
	type read struct {
		by   Worker
		text string
	}
	reads := make(chan read, 1)
	go s.Lend(Pipelined, func(by Worker) bool {
		if text, _ := io.ReadAll(s); len(text) > 0 {
			reads <- read{by, string(text)}
		}
		return true
	})
	s.awaitLoan(t)
	loops.mu.Lock()
	loops.judgedAt = time.Now().Add(time.Hour) // Only the test changes their number.
	loops.mu.Unlock()
	for i := range 20 {
		loops.active.Store(int32(1 + i%2))
		must.Get(caller.Write([]byte{byte(i)}))
		if got, want := <-reads, (read{named{loops.loops[i%2]}, string(rune(i))}); got != want {
			t.Fatalf("got %v, and want %v", got, want)
		}
	}
}

func TestAWireSendsWhatTheKernelDidNotTakeAndCanBeReleased(t *testing.T) {
	_, loops := listenWithWorkers(t)
	p, server := loops.loops[0], must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer server.Close()
	w, peer := p.Wrap(must.Get(net.Dial("tcp", server.Addr().String()))), must.Get(server.Accept())
	defer peer.Close()
	sent, unsent, released := make([]byte, 32<<20), make(chan int), make(chan string)
	must.Get(rand.Read(sent))
	p.Post(func() {
		must.Do(t, w.Adopt(func() {
			if got, err := io.ReadAll(w); len(got) > 0 && errors.Is(err, ErrDrained) {
				w.Release()
				released <- string(got)
			}
		}))
		must.Get(w.Write(sent))
		w.Send()
		unsent <- w.Unsent()
	})
	got := make([]byte, len(sent))
	left := <-unsent
	if must.Get(io.ReadFull(peer, got)); left == 0 || !bytes.Equal(got, sent) {
		t.Fatalf("%d bytes were left at first, and the right ones came: %t", left, bytes.Equal(got, sent))
	}
	must.Get(peer.Write([]byte("a")))
	first := <-released
	defer w.Close()
	must.Get(peer.Write([]byte("b")))
	if must.Get(w.Read(got[:1])); first+string(got[:1]) != "ab" {
		t.Errorf("the wire read %q, and then %q", first, got[:1])
	}
}
