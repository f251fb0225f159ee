// Package raw sends batched calls over bare gRPC streams, as a client with no manners would.
//
// It has no throttle, no retry and no limit on unanswered calls, and it pays no heed to a refusal. Every stream
// mixes the roots of its group. When a node stops reading a stream, it opens another.
package raw

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/url"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/rootfence/rootfence/internal/base/pause"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

// connectionsPerNode is how many connections a node's streams are spread over.
const connectionsPerNode = 8

// Call is the caller's number for a call.
type Call = uint32

// Protocol is one kind of stream, and what becomes of its calls. Its methods run on many goroutines.
// Each call ends once: in Unsent, in Decode or in Lost.
type Protocol interface {
	// Method is the stream's full gRPC name.
	Method() string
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

	mu          sync.Mutex
	lanes       []*Lane
	connections map[connection]*grpc.ClientConn
	counts      Counts
}

type connection struct {
	node topology.NodeID
	nth  int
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
	p := &Pool{routes: routes, tls: config, connections: map[connection]*grpc.ClientConn{}}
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

// Close ends every call that is still open, and then the connections.
func (p *Pool) Close() Counts {
	p.stop()
	p.running.Wait()
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, l := range p.lanes {
		l.giveUp(l.take(nil))
	}
	for _, conn := range p.connections {
		_ = conn.Close() // It fails only when it is closed already.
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

func (p *Pool) connect(to connection) (*grpc.ClientConn, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if conn := p.connections[to]; conn != nil {
		return conn, nil
	}
	address, err := url.Parse(p.routes.Node(to.node).GetUrl())
	if err != nil {
		return nil, err
	}
	security := insecure.NewCredentials()
	if address.Scheme == "https" {
		security = credentials.NewTLS(p.tls)
	}
	conn, err := grpc.NewClient("passthrough:///"+address.Host, append(rpc.DialOptions(),
		grpc.WithTransportCredentials(security), grpc.WithNoProxy(),
		grpc.WithDefaultCallOptions(grpc.ForceCodec(bytesCodec{})))...)
	if err != nil {
		return nil, fmt.Errorf("dial %s: %w", address, err)
	}
	p.connections[to] = conn
	return conn, nil
}

// bytesCodec leaves encoding to the Protocol.
type bytesCodec struct{}

var errNotBytes = errors.New("a raw stream carries only bytes")

func (bytesCodec) Name() string { return "proto" }

func (bytesCodec) Marshal(message any) ([]byte, error) {
	if encoded, ok := message.([]byte); ok {
		return encoded, nil
	}
	return nil, errNotBytes
}

func (bytesCodec) Unmarshal(data []byte, message any) error {
	if to, ok := message.(*[]byte); ok {
		*to = data
		return nil
	}
	return errNotBytes
}
