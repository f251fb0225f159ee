// Package raw sends batched calls in bare frames, as a client with no manners would.
//
// It has no throttle, no retry and no limit on unanswered calls, and it pays no heed to a refusal. Every stream is
// a connection, and mixes the roots of its group. When a node stops reading a stream, it opens another.
package raw

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/url"
	"sync"
	"sync/atomic"

	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

const readBuffer = 64 << 10

// Call is the caller's number for a call.
type Call = uint32

// Protocol is one kind of stream, and what becomes of its calls. Its methods run on many goroutines.
// Each call ends once: in Unsent, in Decode or in Lost.
type Protocol interface {
	// Kind is that of the stream's batches.
	Kind() framing.Kind
	// Encode returns a batch of the calls, with ids that count up from first.
	Encode(calls []Call, first uint64) ([]byte, error)
	// Decode ends the calls that a message answers, and returns its hints about leaders.
	// Claim returns the call that has an id, or false if none that is unanswered does.
	Decode(message []byte, claim func(id uint64) (Call, bool)) (leaders map[uint32]uint64, err error)
	// Unsent ends a call that no stream took in time, and Lost one whose stream ended before its answer.
	Unsent(Call)
	Lost(Call)
}

// Pool has the connections to a cluster's nodes. It is safe for concurrent use.
type Pool struct {
	routes *topology.Map
	tls    *tls.Config
	ctx    context.Context
	stop   context.CancelFunc

	running sync.WaitGroup
	// taken counts the calls that have left their lanes' queues, or are about to, and have not ended.
	taken atomic.Int64

	mu     sync.Mutex
	lanes  []*Lane
	counts Counts
}

// Counts says how the streams fared.
type Counts struct {
	// Opened and Broken count streams, and Failed the attempts to open one.
	Opened, Broken, Failed int
	// Failure is the first reason why a stream broke or could not be opened.
	Failure error
}

// NewPool returns a pool that connects when it has a call to make. Close it.
func NewPool(ctx context.Context, routes *topology.Map, config *tls.Config) *Pool {
	p := &Pool{routes: routes, tls: config}
	p.ctx, p.stop = context.WithCancel(ctx)
	return p
}

// Drain waits until every call has ended, or ctx has. No call may be offered meanwhile.
func (p *Pool) Drain(ctx context.Context) {
	for p.busy() && ctx.Err() == nil {
		pause.For(ctx, batchEvery)
	}
}

func (p *Pool) busy() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, l := range p.lanes {
		if l.waiting() > 0 {
			return true
		}
	}
	return p.taken.Load() > 0
}

// Close ends every call that is still open, and the connections.
func (p *Pool) Close() Counts {
	p.stop()
	p.running.Wait()
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, l := range p.lanes {
		l.giveUp(l.take(nil))
	}
	return p.counts
}

// note counts a stream's start or end, unless the pool's own end is the cause.
func (p *Pool) note(count *int, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ctx.Err() == nil {
		*count++
		if p.counts.Failure == nil {
			p.counts.Failure = err
		}
	}
}

// connect starts frames on a new connection, which is closed when ctx ends.
func (p *Pool) connect(ctx context.Context, node topology.NodeID) (io.Writer, *framing.Reader, error) {
	address, err := url.Parse(p.routes.Node(node).GetUrl())
	if err != nil {
		return nil, nil, err
	}
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address.Host)
	if err != nil {
		return nil, nil, err
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	conn := socket
	if address.Scheme == "https" {
		config := cmp.Or(p.tls.Clone(), &tls.Config{})
		config.ServerName, config.NextProtos = cmp.Or(config.ServerName, address.Hostname()), nil
		conn = tls.Client(socket, config)
	}
	early, err := framing.Upgrade(conn, address.Host, "")
	return conn, framing.NewReader(io.MultiReader(bytes.NewReader(early), conn), readBuffer, framing.MaxReply), err
}
