package incident

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/test/bufconn"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/test/fakenode"
	"github.com/rootfence/rootfence/test/must"
)

// twoShards is a node whose shard "waits" takes revokes. Its shard "down" holds each call until it is back.
type twoShards struct {
	apiv1.UnimplementedAuthorityServer
	apiv1.UnimplementedClusterServer
	m      *topology.Map
	isBack atomic.Bool
	cut    sync.Map
}

func (n *twoShards) GetMap(context.Context, *apiv1.GetMapRequest) (*apiv1.GetMapResponse, error) {
	return &apiv1.GetMapResponse{Map: n.m.Proto, Node: 1, Leaders: map[uint32]uint64{1: 1, 2: 1}}, nil
}

func (n *twoShards) Revoke(ctx context.Context, r *apiv1.RevokeRequest) (*apiv1.RevokeResponse, error) {
	for _, root := range r.Roots {
		if n.shardOf(root.Root) == "down" && !n.isBack.Load() {
			<-ctx.Done()
			return nil, ctx.Err()
		}
	}
	for _, root := range r.Roots {
		n.cut.Store(root.Root, true)
	}
	return &apiv1.RevokeResponse{}, nil
}

func (n *twoShards) shardOf(root string) string { return n.m.Shard(ident.SlotOf(root)).Name }

func (n *twoShards) rootsOf(shard string, count int) (roots []string) {
	for i := 0; len(roots) < count; i++ {
		if root := fmt.Sprint("run-", i); n.shardOf(root) == shard {
			roots = append(roots, root)
		}
	}
	return roots
}

func (n *twoShards) countCut(roots []string) (count int) {
	for _, root := range roots {
		if _, isCut := n.cut.Load(root); isCut {
			count++
		}
	}
	return count
}

func startTwoShards(t *testing.T) (*twoShards, *client.Client) {
	const url = "http://127.0.0.1:1" // The client dials only the listener in memory.
	m := &apiv1.ClusterMap{ClusterId: "c", Version: 1, Nodes: []*apiv1.Node{{Id: 1, Name: "n", Url: url}}}
	for i, name := range []string{"down", "waits"} {
		first, last := topology.Range(i, 2)
		m.Groups = append(m.Groups, &apiv1.Group{
			Id: uint32(i + 1), Name: name, Kind: topology.KindAuthority, Members: []uint64{1},
			FirstSlot: uint32(first), LastSlot: uint32(last),
		})
	}
	n, server, listener := &twoShards{m: must.Get(topology.New(m))}, fakenode.New(t, nil), bufconn.Listen(1<<20)
	apiv1.RegisterAuthorityServer(server, n)
	apiv1.RegisterClusterServer(server, n)
	server.Serve(listener)
	dial := func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }
	c := must.Get(client.New(t.Context(), client.Config{URLs: []string{url}, Key: "secret", Dial: dial}))
	t.Cleanup(func() { c.Close() })
	return n, c
}

func TestEachSilentShardGetsItsRevokesWhateverTheOtherDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, c := startTwoShards(t)
		down, waits := n.rootsOf("down", callsAtOnce+2), n.rootsOf("waits", 2)
		list := Named(slices.Concat(down, waits), 1)
		// No root is described, so only the list's record of that matters.
		_, _ = list.Resolve(t.Context(), func(context.Context, *apiv1.RootEpoch) (*apiv1.Revocation, error) {
			return nil, errSilent
		})
		plan := &Plan{}
		plan.request.List = list
		end := plan.SendToSilent(t.Context(), c)
		defer end()

		time.Sleep(time.Second)
		if got := n.countCut(waits); got != len(waits) {
			t.Errorf("beside a shard that is down, %d of %d roots are cut", got, len(waits))
		}
		time.Sleep(3 * CallTimeout)
		n.isBack.Store(true)
		time.Sleep(3 * CallTimeout)
		if got := n.countCut(down); got != len(down) {
			t.Errorf("after their shard's return, %d of %d roots are cut", got, len(down))
		}
	})
}
