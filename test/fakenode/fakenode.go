// Package fakenode serves a test's own answers in frames, for the tests of clients.
package fakenode

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/internal/base/connlimit"
	"github.com/rootfence/rootfence/internal/wire/framing"
	"github.com/rootfence/rootfence/internal/wire/intake"
	"github.com/rootfence/rootfence/internal/wire/rpcserver"
	"github.com/rootfence/rootfence/test/must"
)

// Node is a server that has the services which a test registers.
type Node struct {
	*rpcserver.Server
	serving sync.WaitGroup

	mu     sync.Mutex
	open   []io.Closer
	killed bool
}

// Batches takes the batched calls, on the goroutine that reads their connection. It may leave a call unanswered.
type Batches func(*intake.Batch)

// Take implements intake.Backend.
func (b Batches) Take(batch *intake.Batch) { b(batch) }

// New returns a node with no services. Batches may be nil if none will come.
func New(t testing.TB, batches Batches) *Node {
	life, end := context.WithCancel(context.Background())
	n := &Node{Server: rpcserver.New(rpcserver.Config{
		Life: life, Door: intake.NewDoor(batches), Observe: func(string, error) {},
	})}
	t.Cleanup(func() { n.Kill(); n.serving.Wait(); end() })
	return n
}

// Serve starts to serve, until Kill or the end of the test.
func (n *Node) Serve(listener net.Listener) {
	web := &http.Server{Handler: n.Server}
	connlimit.Watch(web, nil)
	watch := web.ConnContext
	web.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		n.keep(conn)
		return watch(ctx, conn)
	}
	pool := connlimit.New(connlimit.Limits{Connections: 1 << 10, KnownBytes: 1 << 40, AnonymousBytes: 1 << 40})
	n.keep(listener)
	n.serving.Go(func() { _ = web.Serve(pool.Listener(listener)) }) // It ends with the listener.
}

func (n *Node) keep(c io.Closer) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.open = append(n.open, c); n.killed {
		c.Close()
	}
}

// Kill closes the listener and every connection, with no word to the callers.
func (n *Node) Kill() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.killed = true
	for _, c := range n.open {
		c.Close()
	}
}

// Answer gives a call its SinkAnswer or SpawnAnswer, and names the leaders of groups with it.
func Answer(call *intake.Call, answer proto.Message, leaders map[uint32]uint64) {
	var answers intake.Answers
	answers.Give(&call.Ticket, must.Get(proto.Marshal(answer)))
	for group, node := range leaders {
		call.Caller.Leader(call.Op, group, node)
	}
	answers.Flush()
}

// Swallow lets a call leave the node's door, and gives its caller no answer.
func Swallow(call *intake.Call) {
	ticket := call.Ticket
	ticket.Caller = nobody{}
	var answers intake.Answers
	answers.Give(&ticket, nil)
	answers.Flush()
}

type nobody struct{ intake.Caller }

func (nobody) Answer(framing.Op, uint64, []byte) {}
func (nobody) Flush()                            {}
