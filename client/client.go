// Package client calls a rootfence cluster.
//
// Every error is a *reason.Error that speaks for all attempts of its call: once
// one attempt may have taken effect, the call never reports that nothing
// happened. A retry repeats the same bytes, so it cannot act twice. A sink is
// sent only its own part of a token, and nothing travels in plain text off loopback.
//
// Calls go to the leader of their group. Each group has its own queue and
// streams, so one that is down holds up no other.
package client

import (
	"context"
	"crypto/tls"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/rpc"
	"github.com/rootfence/rootfence/reason"
)

// Config says where a cluster is and who calls it.
type Config struct {
	// URLs names one or more nodes. The client learns the rest from them. Plain http is for loopback only.
	URLs []string
	// OperatorURLs has nodes' operator ports, by the nodes' URLs. With a Key, every call but a Sink's and a spawn
	// goes there, or to the node's URL while that port cannot be reached.
	OperatorURLs map[string]string
	// Key is an API key. Agents need none: their tokens are enough to spawn and commit.
	Key string
	// TLS is used for https URLs. Nil trusts the system's certificate authorities.
	TLS *tls.Config
	// Dial, if set, opens the connections in place of TCP. It is given a HOST:PORT.
	Dial DialFunc
}

// DialFunc opens a connection to a HOST:PORT.
type DialFunc func(ctx context.Context, address string) (net.Conn, error)

// Options changes how one call is made. With the zero value, a call follows its
// group's leader and is retried until it has a final answer or its context ends.
type Options struct {
	// Once makes a single attempt.
	Once bool
	// Timeout ends the call as a deadline on its context would, and costs no timer.
	Timeout time.Duration
	// Node names the node to ask, whether it leads or not, and however long it is silent.
	Node string
}

// Client is a connection to one cluster. It is safe for concurrent use, and
// batches best when a process shares one.
type Client struct {
	tls   *tls.Config
	dial  DialFunc
	seeds []*node
	// operatorURLs is empty without a key.
	operatorURLs map[string]string
	began        time.Time
	// life ends with Close, and carries the API key.
	life context.Context
	end  context.CancelFunc

	routes atomic.Pointer[routes]
	// sinkNodes counts the batchers of effects.
	sinkNodes atomic.Int64
	// watching is set while the watcher ticks. wake starts it again.
	watching atomic.Bool
	wake     chan struct{}

	// mapMu orders changes of routes and nodes. It is taken before any group's lock.
	mapMu sync.Mutex
	nodes map[string]*node

	// startMu keeps a goroutine from starting once Close waits.
	startMu sync.Mutex
	running sync.WaitGroup
}

// New connects, and returns once one of the URLs has answered with the cluster's
// map. If none does, the error is UNAVAILABLE. ctx bounds only this call.
func New(ctx context.Context, config Config) (*Client, error) {
	if len(config.URLs) == 0 {
		return nil, reason.Invalid.Errorf("the client has no URL; name at least one node")
	}
	if strings.ContainsFunc(config.Key, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return nil, reason.Invalid.Errorf(
			"the API key has a space, a line break or another character that no key has; copy it again")
	}
	c := &Client{tls: config.TLS, began: time.Now(), wake: make(chan struct{}, 1), nodes: map[string]*node{}}
	c.dial = config.Dial
	c.life, c.end = context.WithCancel(context.Background())
	if config.Key != "" {
		c.life = metadata.AppendToOutgoingContext(c.life, rpc.KeyHeader, "Bearer "+config.Key)
		c.operatorURLs = maps.Clone(config.OperatorURLs)
	}
	if err := c.connect(ctx, config.URLs); err != nil {
		c.Close()
		return nil, err
	}
	c.start(c.watch)
	return c, nil
}

// Open connects as the operator to the cluster that a cluster.json describes.
func Open(ctx context.Context, clusterFile string) (*Client, error) {
	file, err := ReadClusterFile(clusterFile)
	if err != nil {
		return nil, reason.Invalid.Errorf("%v", err)
	}
	return file.Connect(ctx)
}

// Connect connects as the operator.
func (f *ClusterFile) Connect(ctx context.Context) (*Client, error) {
	config, err := f.Config()
	if err != nil {
		return nil, reason.Invalid.Errorf("%v", err)
	}
	return New(ctx, config)
}

// Close ends every call that is still open, and then the connections. A callback must not call it.
func (c *Client) Close() error {
	c.startMu.Lock()
	c.end()
	c.startMu.Unlock()
	c.running.Wait()
	c.mapMu.Lock()
	for _, n := range c.nodes {
		n.close()
	}
	c.mapMu.Unlock()
	if r := c.routes.Load(); r != nil {
		for _, g := range r.groups {
			g.sweep()
		}
	}
	return nil
}

// Map returns the newest cluster map that the client has seen. Do not change it.
func (c *Client) Map() *apiv1.ClusterMap { return c.routes.Load().Proto }

// Cluster returns the service that describes and operates the cluster. Without
// options.Node, a node that answers is chosen, first among the authority's.
func (c *Client) Cluster(options Options) apiv1.ClusterClient {
	r := c.routes.Load()
	spares := slices.Concat(r.unlisted, r.hosts, r.all)
	via := &unary{group: r.groups[r.Groups[0].ID], options: options, spares: spares, anyNode: true, anyPort: true}
	return apiv1.NewClusterClient(via)
}

// start runs f on a goroutine that Close waits for, unless the client is closed.
func (c *Client) start(f func()) bool {
	c.startMu.Lock()
	defer c.startMu.Unlock()
	if c.life.Err() != nil {
		return false
	}
	c.running.Go(f)
	return true
}

// instant is the time since the client began. It is never 0.
type instant = time.Duration

func (c *Client) now() instant { return time.Since(c.began) + 1 }
