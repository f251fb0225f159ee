package readloop

import (
	"context"
	"math"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// Each further loop has links of its own, and so makes the nodes' batches smaller.
// journal/edge-loops.md has the figures.
const (
	judgeEvery = 50 * time.Millisecond
	// A loop is added once the loops work for fullLoad of their time. Loops are taken away once fewer would have
	// worked for less than easyLoad of theirs, throughout easyFor.
	fullLoad, easyLoad, easyFor = 0.7, 0.55, 2 * time.Second
)

// Listener returns a listener whose TCP connections are Sockets. Once ctx has ended, none is lent any more.
// Without newWorker, the readers get no Worker.
func Listener(ctx context.Context, inner net.Listener, newWorker func(Loop) Worker) (net.Listener, error) {
	threads := runtime.GOMAXPROCS(0)
	all := &set{threads: threads, judgedAt: time.Now()}
	all.active.Store(1)
	// Go looks at its own poller promptly only while some thread has nothing else to do.
	for range threads - threads/4 {
		p, err := newPoller()
		if err != nil {
			return nil, err
		}
		each := &loop{set: all, poller: p, loans: map[int]*loan{}, wires: map[int]*wire{}}
		if all.loops = append(all.loops, each); newWorker != nil {
			each.worker = newWorker(each)
		}
	}
	for _, each := range all.loops {
		go each.run(ctx)
	}
	return &listener{Listener: inner, loops: all}, nil
}

type listener struct {
	net.Listener
	loops    *set
	accepted atomic.Uint32
}

func (l *listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if tcp, ok := conn.(*net.TCPConn); ok {
		number := int(l.accepted.Add(1) & math.MaxInt32)
		return &Socket{loops: l.loops, number: number, conn: tcp, local: tcp.LocalAddr(), remote: tcp.RemoteAddr()}, nil
	}
	return conn, err
}

// Delay returns how long the sockets of a Listener have lately waited for their loops.
func Delay(of net.Listener) time.Duration {
	s := of.(*listener).loops
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.judgedAt) > time.Second { // The loops are asleep.
		return 0
	}
	return s.delay
}

// set is a listener's loops. The sockets are divided among the first few, and move at their next message.
type set struct {
	loops   []*loop
	threads int
	active  atomic.Int32

	mu sync.Mutex
	// worked is the loops' time in passes since judgedAt, and load is how many loops have lately been at work.
	worked             time.Duration
	load               float64
	judgedAt, neededAt time.Time
	// waited sums the waits of the passes since judgedAt, and delay is their recent mean.
	waited, delay time.Duration
	passes        int
}

func (s *set) loopFor(number int) *loop { return s.loops[number%int(s.active.Load())] }

// leavesThreads reports that the active loops may keep their processors, since as many are left for all else.
func (s *set) leavesThreads() bool { return s.threads >= 4 && 2*int(s.active.Load()) <= s.threads }

// notePass takes the time that a pass has taken, and the longest wait of its sockets.
// It changes the number of active loops when that is due.
func (s *set) notePass(took, waited time.Duration, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waited, s.passes = s.waited+waited, s.passes+1
	s.worked += min(took, judgeEvery) // The process may have been paused.
	elapsed := now.Sub(s.judgedAt)
	if elapsed < judgeEvery {
		return
	}
	s.load = (s.load + float64(s.worked)/float64(elapsed)) / 2
	s.delay = (s.delay + min(s.waited/time.Duration(s.passes), mostWait)) / 2
	s.worked, s.waited, s.passes, s.judgedAt = 0, 0, 0, now
	switch active, enough := int(s.active.Load()), int(s.load/easyLoad)+1; {
	case s.load > fullLoad*float64(active):
		s.active.Store(int32(min(active+1, len(s.loops))))
		s.neededAt = now
	case enough >= active:
		s.neededAt = now
	case now.Sub(s.neededAt) >= easyFor:
		s.active.Store(int32(enough))
	}
}
