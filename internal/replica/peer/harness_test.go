package peer_test

import (
	"bufio"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/peer"
	"github.com/rootfence/rootfence/internal/server/config"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/must"
)

const timeout = time.Minute

// cluster has the keys of three nodes, and a map that tests change.
type cluster struct {
	t     testing.TB
	dir   string
	plan  *config.Plan
	proxy string
}

// spare is a node that holds no group, and so can be removed.
const spare topology.NodeID = 4

func newCluster(t testing.TB) *cluster {
	c := &cluster{t: t, dir: t.TempDir(), plan: must.Get(config.Generate(config.Description{
		DataDir: "data", Machines: []config.Machine{{Host: "127.0.0.1"}}, Colocate: true, AuthorityNodes: 4, Shards: 1,
		Services: []config.ServiceDescription{{Name: "s", Partitions: 1}},
	}))}
	if err := c.plan.Write(c.dir); err != nil {
		t.Fatal(err)
	}
	for _, g := range c.plan.Map.Groups {
		g.Members = []uint64{1, 2, 3}
	}
	// A node has an address only once the test listens on one for it.
	for _, n := range c.plan.Map.Nodes {
		n.PeerAddress = ""
	}
	return c
}

func (c *cluster) entry(id topology.NodeID) *apiv1.Node { return c.plan.Map.Nodes[id-1] }

func (c *cluster) currentMap() *topology.Map {
	return must.Get(topology.New(proto.CloneOf(c.plan.Map)))
}

func (c *cluster) config(id topology.NodeID) peer.Config {
	identity, authorities, err := must.Get(config.Load(config.SettingsPath(c.dir, c.entry(id).Name))).Keys.TLS()
	if err != nil {
		c.t.Fatal(err)
	}
	return peer.Config{
		Self:        id,
		Map:         c.currentMap(),
		Certificate: identity,
		Authorities: authorities,
		Proxy:       c.proxy,
		Log:         slog.New(slog.DiscardHandler),
	}
}

type delivery struct {
	from  topology.NodeID
	frame []byte
}

type endpoint struct {
	*peer.Transport
	t     testing.TB
	id    topology.NodeID
	inbox chan delivery
}

func listen(t testing.TB) net.Listener {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	return listener
}

// start runs a node on a new port, and enters that in the map.
func (c *cluster) start(id topology.NodeID) *endpoint {
	listener := listen(c.t)
	c.entry(id).PeerAddress = listener.Addr().String()
	return serve(c.t, c.config(id), listener)
}

func serve(t testing.TB, c peer.Config, listener net.Listener) *endpoint {
	e := &endpoint{Transport: peer.New(c), t: t, id: c.Self, inbox: make(chan delivery, 1<<16)}
	e.Serve(listener, func(from topology.NodeID, frame []byte) { e.inbox <- delivery{from, frame} })
	t.Cleanup(e.Close)
	return e
}

func (e *endpoint) next() delivery {
	e.t.Helper()
	select {
	case d := <-e.inbox:
		return d
	case <-time.After(timeout):
		e.t.Fatalf("node %d received nothing", e.id)
		panic("unreachable")
	}
}

func eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// reach sends the text until it arrives, as a caller of an unreliable network must.
func (e *endpoint) reach(to *endpoint, text string) {
	e.t.Helper()
	eventually(e.t, text+" arrives", func() bool {
		e.Send(to.id, replica.LaneRaft, []byte(text))
		for len(to.inbox) > 0 {
			if d := to.next(); string(d.frame) == text && d.from == e.id {
				return true
			}
		}
		return false
	})
}

// failToReach sends until a frame has been dropped, and checks that none arrived.
func (e *endpoint) failToReach(id topology.NodeID, listening *endpoint) {
	e.t.Helper()
	before := e.Stats().DroppedFrames
	eventually(e.t, "a frame is dropped", func() bool {
		e.Send(id, replica.LaneRaft, []byte("refused"))
		return e.Stats().DroppedFrames > before
	})
	for len(listening.inbox) > 0 {
		if d := listening.next(); string(d.frame) == "refused" {
			e.t.Fatalf("a frame from node %d arrived", d.from)
		}
	}
}

// proxy is an HTTP CONNECT proxy whose tunnels can go silent without closing.
type proxy struct {
	// era rises to silence every tunnel that is open.
	era    atomic.Int64
	routes sync.Map
}

func (c *cluster) startProxy() *proxy {
	p, listener := new(proxy), listen(c.t)
	c.proxy = listener.Addr().String()
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			c.t.Cleanup(func() { conn.Close() })
			go p.tunnel(conn)
		}
	}()
	return p
}

func (p *proxy) tunnel(client net.Conn) {
	request, err := http.ReadRequest(bufio.NewReader(client))
	if err != nil || request.Method != http.MethodConnect {
		return
	}
	p.routes.Store(request.Header.Get(peer.FromHeader)+" to "+request.Header.Get(peer.ToHeader), true)
	server, err := net.Dial("tcp", request.Host)
	if err != nil {
		return
	}
	era := p.era.Load()
	_, _ = io.WriteString(client, "HTTP/1.1 200 OK\r\n\r\n")
	go p.pass(server, client, era)
	p.pass(client, server, era)
}

func (p *proxy) pass(to, from net.Conn, era int64) {
	buffer := make([]byte, 32<<10)
	for {
		n, err := from.Read(buffer)
		if err != nil || p.era.Load() != era {
			return
		}
		_, _ = to.Write(buffer[:n])
	}
}
