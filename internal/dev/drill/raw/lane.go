package raw

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/rootfence/rootfence/internal/wire/topology"
)

const (
	// A group has fewestStreams, which take turns, and gets more while all of them are blocked.
	fewestStreams, mostStreams = 16, 256
	// batchEvery is the pause between a group's batches, unless they are full.
	batchEvery = time.Millisecond
	// A batch ends at batchCalls calls, or with the call that takes it past batchBytes.
	batchCalls, batchBytes = 1024, 1 << 20
	// Patience is how long a call waits for a stream that will take it.
	Patience = time.Second
)

// Lane sends one group's calls to its leader.
type Lane struct {
	pool     *Pool
	group    *topology.Group
	protocol Protocol
	leader   atomic.Uint64
	// batches goes to whichever stream has waited longest.
	batches chan []Call
	start   sync.Once
	// inboxes are several, because a sender that waits for a lock on a busy machine waits for milliseconds.
	inboxes [16]inbox
}

type inbox struct {
	mu      sync.Mutex
	offered []offer
	// spare belongs to take.
	spare []offer
	_     cpu.CacheLinePad
}

type offer struct {
	call  Call
	bytes uint32
}

// Lane returns a new lane, which costs nothing until its first call.
func (p *Pool) Lane(group *topology.Group, protocol Protocol) *Lane {
	l := &Lane{pool: p, group: group, protocol: protocol, batches: make(chan []Call)}
	l.leader.Store(uint64(group.Members[0]))
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lanes = append(p.lanes, l)
	return l
}

// Offer queues a call with a payload of that size. It never blocks.
func (l *Lane) Offer(call Call, bytes int) {
	l.start.Do(func() { l.pool.running.Go(l.run) })
	in := &l.inboxes[rand.IntN(len(l.inboxes))]
	for !in.mu.TryLock() {
		in = &l.inboxes[rand.IntN(len(l.inboxes))]
	}
	defer in.mu.Unlock()
	in.offered = append(in.offered, offer{call, uint32(bytes)})
}

func (l *Lane) waiting() (n int) {
	for i := range l.inboxes {
		in := &l.inboxes[i]
		in.mu.Lock()
		n += len(in.offered)
		in.mu.Unlock()
	}
	return n
}

// batch is calls that go in one message.
type batch struct {
	calls []Call
	made  time.Time
}

// take appends the calls that have been offered, in batches.
func (l *Lane) take(batches []batch) []batch {
	var offered []offer
	for i := range l.inboxes {
		in := &l.inboxes[i]
		in.mu.Lock()
		in.offered, in.spare = in.spare[:0], in.offered
		if n := len(in.spare); n > 0 {
			l.pool.taken.Add(int64(n))
		}
		in.mu.Unlock()
		offered = append(offered, in.spare...)
	}
	for now := time.Now(); len(offered) > 0; {
		calls, bytes := make([]Call, 0, min(len(offered), batchCalls)), 0
		for ; len(offered) > 0 && len(calls) < batchCalls && bytes < batchBytes; offered = offered[1:] {
			calls, bytes = append(calls, offered[0].call), bytes+int(offered[0].bytes)
		}
		batches = append(batches, batch{calls, now})
	}
	return batches
}

func (l *Lane) giveUp(batches []batch) {
	for _, b := range batches {
		l.end(b.calls, l.protocol.Unsent)
	}
}

func (l *Lane) end(calls []Call, how func(Call)) {
	for _, call := range calls {
		how(call)
	}
	l.pool.taken.Add(-int64(len(calls)))
}

func (l *Lane) run() {
	streams := 0
	addStream := func() {
		l.pool.running.Go(l.write)
		streams++
	}
	for range fewestStreams {
		addStream()
	}
	var backlog []batch
	for ; l.pool.ctx.Err() == nil; time.Sleep(batchEvery) {
		backlog = l.handOut(l.take(backlog))
		if len(backlog) > 0 && streams < mostStreams {
			addStream()
		}
		for len(backlog) > 0 && time.Since(backlog[0].made) > Patience {
			l.giveUp(backlog[:1])
			backlog = backlog[1:]
		}
	}
	l.giveUp(backlog)
}

// handOut gives batches to the streams that are free, and returns the rest.
func (l *Lane) handOut(batches []batch) []batch {
	for ; len(batches) > 0; batches = batches[1:] {
		select {
		case l.batches <- batches[0].calls:
		default:
			return batches
		}
	}
	return nil
}

// write keeps one stream open to the leader, and sends it batches.
func (l *Lane) write() {
	var s *stream
	for {
		select {
		case <-l.pool.ctx.Done():
			return
		case calls := <-l.batches:
			for !s.send(calls) {
				if s = l.open(); s == nil {
					l.end(calls, l.protocol.Unsent)
					break
				}
			}
		}
	}
}

// leave turns to the next member, unless another stream has already.
func (l *Lane) leave(node topology.NodeID) {
	members := l.group.Members
	next := members[(slices.Index(members, node)+1)%len(members)]
	l.leader.CompareAndSwap(uint64(node), uint64(next))
}
