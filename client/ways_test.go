package client

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/test/must"
)

// behindOtherURLs returns a client of the nodes, whose map now names hosts that cannot be reached.
// It counts the dials of those.
func (f *fakeCluster) behindOtherURLs(t *testing.T) (*Client, *atomic.Int64) {
	t.Helper()
	var config Config
	var strayDials atomic.Int64
	m := proto.CloneOf(f.current.Load())
	for _, n := range m.Nodes {
		config.URLs, n.Url = append(config.URLs, n.Url), "https://"+n.Name+".invalid"
	}
	f.current.Store(m)
	config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		if strings.Contains(address, ".invalid") {
			strayDials.Add(1)
			return nil, net.ErrClosed
		}
		return dialLoopback(ctx, address)
	}
	c := must.Get(New(t.Context(), config))
	t.Cleanup(func() { c.Close() })
	return c, &strayDials
}

// makeEachKindOfCall returns the name of the node that took the commit.
func makeEachKindOfCall(t *testing.T, c *Client) string {
	t.Helper()
	must.Get(c.Spawn(patient(t), &apiv1.SpawnRequest{Token: tokenFor("pay")}))
	must.Get(c.Revoke(patient(t), &apiv1.RevokeRequest{Issuer: "ci"}))
	return must.Get(c.Commit(patient(t), "pay", commit("k"))).Receipt.Id
}

func TestAGivenURLServesIfTheMapsWereNeverReached(t *testing.T) {
	t.Parallel()
	f, _ := newFakeCluster(t, nil)
	c, _ := f.behindOtherURLs(t)
	makeEachKindOfCall(t, c)
}

func TestEveryCallGoesToAnEdgeAndLeavesOneThatFails(t *testing.T) {
	t.Parallel()
	for fault, inflict := range map[string]func(*fakeNode){
		"killed": func(n *fakeNode) { n.kill() },
		"paused": func(n *fakeNode) { n.paused.Store(true) },
	} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			f, _ := newFakeCluster(t, nil)
			for _, n := range f.nodes {
				n.edge.Store(true)
				n.leader.Store(n.id)
			}
			c, strayDials := f.behindOtherURLs(t)
			first := makeEachKindOfCall(t, c)
			inflict(f.nodes[first[1]-'1'])
			if next := must.Get(c.Commit(patient(t), "pay", commit("k"))).Receipt.Id; next == first {
				t.Errorf("%s still answers", first)
			}
			if makeEachKindOfCall(t, c); strayDials.Load() > 0 {
				t.Error("the client dialed the map's URLs")
			}
		})
	}
}

func TestATunnelIsAskedForWithTheProxysPassword(t *testing.T) {
	t.Parallel()
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn, _, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		fmt.Fprint(conn, "HTTP/1.1 200 OK\r\n\r\n")
		_, _ = conn.Read(make([]byte, 1))
		fmt.Fprint(conn, r.Method, " ", r.Host, " ", r.Header.Get("Proxy-Authorization"))
	}))
	defer proxy.Close()
	through := must.Get(url.Parse(proxy.URL))
	through.User = url.UserPassword("ada", "secret")
	conn := must.Get(dialThrough(t.Context(), through, "fence.invalid:7000"))
	defer conn.Close()
	must.Get(conn.Write([]byte{0}))
	if got := string(must.Get(io.ReadAll(conn))); got != "CONNECT fence.invalid:7000 Basic YWRhOnNlY3JldA==" {
		t.Errorf("the proxy saw %q", got)
	}
}
