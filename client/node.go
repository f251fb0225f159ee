package client

import (
	"net/url"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/rootfence/rootfence/internal/base/backoff"
)

// These keep the wait between two dials from 30 to 300 ms, so that a node that has returned is soon found.
const firstDialFailures, maxDialFailures = 4, 22

// node is whatever answers at one URL: a node, an edge, or a balancer before either.
type node struct {
	main *port
	// operator is nil unless the client has a key, and knows the node's operator port.
	operator *port

	// id is that of the node that last answered here.
	id      atomic.Uint64
	opinion atomic.Pointer[opinion]
	// asking says that it is being asked who leads, and askAt when it may next be.
	asking atomic.Bool
	askAt  atomic.Int64
}

// opinion is who leads each group, as a node answered when it was asked.
type opinion struct {
	askedAt instant
	leaders map[uint32]uint64
}

func (c *Client) newNode(nodeURL string) *node {
	n := &node{}
	n.opinion.Store(&opinion{})
	n.main = c.newPort(n, nodeURL)
	if operatorURL := c.operatorURLs[nodeURL]; operatorURL != "" {
		n.operator = c.newPort(n, operatorURL)
	}
	return n
}

// portFor returns the operator port for a call that needs a key, as long as that port works.
func (n *node) portFor(c *call) *port {
	if n.operator != nil && c.unary != nil && c.group.service == "" && n.operator.works() {
		return n.operator
	}
	return n.main
}

// port is one address. Its connection opens on first use.
type port struct {
	client *Client
	node   *node
	url    string
	// Exactly one of parsed and unusable is set.
	parsed   *url.URL
	unusable error

	// link takes the new calls. It is nil between connections.
	link atomic.Pointer[link]
	// failed is set while the port seems dead, paused or out of reach.
	failed atomic.Bool
	// reached says that it has ever taken a connection.
	reached atomic.Bool
	// silentEnds counts the links that were closed for silence since the last pong. Each makes the next more patient.
	silentEnds atomic.Int32

	// mu orders the changes of link.
	mu sync.Mutex
	// failures counts the links in a row that have failed.
	failures int
	dialAt   instant
}

func (c *Client) newPort(n *node, portURL string) *port {
	p := &port{client: c, node: n, url: portURL}
	p.parsed, p.unusable = parseURL(portURL)
	p.failed.Store(p.unusable != nil)
	return p
}

// works reports whether a call should go there. If not, it has the port dialed, so that a later call may.
func (p *port) works() bool {
	if !p.failed.Load() {
		return true
	}
	p.connect()
	return false
}

// mayBelongToAService reports that the port is a node's, and that the map does not list it. It may then be a
// service's own port, which takes every call in a frame that names no service for a call of that service.
func (p *port) mayBelongToAService() bool {
	r := p.client.routes.Load()
	return r != nil && p.client.edge.Load() == nil && slices.Contains(r.unlisted, p.node)
}

// connect returns the link for new calls, which may still be dialing. It returns nil if the client is closed.
func (p *port) connect() *link {
	if l := p.link.Load(); l != nil {
		return l
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.link.Load() == nil {
		p.link.Store(p.startLink(p.dialAt))
	}
	return p.link.Load()
}

func (p *port) connected() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.failures = 0
	p.reached.Store(true)
	p.failed.Store(false)
}

// drop makes the next call dial again. After a failure it waits for a random time first,
// so that the clients of a server do not all come back at once.
func (p *port) drop(l *link, failed bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.link.CompareAndSwap(l, nil) && failed {
		p.failed.Store(true)
		p.failures = min(max(p.failures+1, firstDialFailures), maxDialFailures)
		p.dialAt = p.client.now() + backoff.Delay(p.failures)
	}
}
