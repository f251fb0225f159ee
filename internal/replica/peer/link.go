package peer

import (
	"context"
	"sync"
	"time"

	"github.com/rootfence/rootfence/internal/replica"
)

const (
	// maxQueued bounds the bytes that wait in one link. Each frame counts for frameOverhead more.
	maxQueued     = replica.MaxFrame
	frameOverhead = 64

	// maxInline is the most that the caller of Flush encrypts and writes itself.
	maxInline = 256 << 10

	firstRetry = 10 * time.Millisecond
	lastRetry  = 250 * time.Millisecond
)

// link is one lane to one node: a queue, and a goroutine that dials and makes the writes that may block.
// The usual write is made by whoever flushes, which saves waking a thread.
type link struct {
	route
	transport *Transport
	address   string
	stop      context.CancelFunc
	// handed makes the goroutine the writer, and heard says that the node has just dialled this one.
	handed, heard chan struct{}

	mu     sync.Mutex
	queue  [][]byte
	queued int
	// writing says that there is a writer. It goes on until the queue is empty.
	writing bool

	// The rest belongs to the writer.
	batch [][]byte
	conn  *outgoing
	retry time.Duration
}

func (t *Transport) startLink(r route, address string) *link {
	ctx, stop := context.WithCancel(t.ctx)
	l := &link{
		route: r, transport: t, address: address, stop: stop, handed: make(chan struct{}, 1),
		heard: make(chan struct{}, 1),
	}
	t.workers.Go(func() { l.run(ctx) })
	return l
}

// enqueue always takes a frame if the queue is empty, so that the largest can be sent.
func (l *link) enqueue(frame []byte) bool {
	size := len(frame) + frameOverhead
	l.mu.Lock()
	wasEmpty := l.queued == 0
	fits := wasEmpty || l.queued+size <= maxQueued
	if fits {
		l.queue, l.queued = append(l.queue, frame), l.queued+size
	}
	l.mu.Unlock()
	if wasEmpty {
		t := l.transport
		t.filling.Lock()
		t.filled = append(t.filled, l)
		t.filling.Unlock()
	}
	return fits
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (l *link) flush() {
	l.mu.Lock()
	taken, small := l.writing || l.queued == 0, l.queued <= maxInline
	if l.writing = l.writing || !taken; !taken && small && l.connected() {
		l.takeBatch()
		l.mu.Unlock()
		l.finishBatch(l.conn.write(l.batch, false))
		l.mu.Lock()
		l.writing = l.queued > 0 || l.connected() && l.conn.socket.unsent()
	}
	if l.writing && !taken {
		signal(l.handed)
	}
	l.mu.Unlock()
}

// takeBatch needs the mutex.
func (l *link) takeBatch() { l.batch, l.queue, l.queued = l.queue, l.batch[:0], 0 }

func (l *link) finishBatch(sent bool) {
	if !sent {
		l.transport.dropped.Add(uint64(len(l.batch)))
	}
	clear(l.batch)
}

func (l *link) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.handed:
		}
		for more := true; more && ctx.Err() == nil; {
			l.mu.Lock()
			l.takeBatch()
			l.mu.Unlock()
			l.finishBatch(l.connect(ctx) && l.conn.write(l.batch, true))
			l.mu.Lock()
			more = l.queued > 0
			l.writing = more
			l.mu.Unlock()
		}
	}
}

func (l *link) connected() bool { return l.conn != nil && !l.conn.broken.Load() }

// connect makes sure of a connection. After a failure it waits a little, while
// new frames queue, unless the node shows meanwhile that it is back.
func (l *link) connect(ctx context.Context) bool {
	if l.connected() {
		return true
	}
	t := l.transport
	var err error
	if l.conn, err = t.dial(ctx, l.to, l.address); err == nil {
		l.retry = 0
		return true
	}
	if l.retry == 0 && ctx.Err() == nil {
		t.log.Warn(
			"cannot reach a peer", "peer", t.clusterMap.Load().Node(l.to).GetName(), "lane", l.lane, "error", err)
	}
	l.retry = min(max(firstRetry, 2*l.retry), lastRetry)
	pause(ctx, l.retry, l.heard)
	return false
}
