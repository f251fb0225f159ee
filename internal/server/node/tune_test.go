package node

import (
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
)

func TestThreadsFollowANodesShareOfItsMachine(t *testing.T) {
	for _, c := range []struct{ cores, nodes, sink, authority int }{
		{2, 1, 2, 2}, {2, 39, 2, 2}, {8, 7, 6, 8}, {32, 1, 32, 32}, {32, 2, 16, 32}, {32, 6, 6, 12}, {32, 57, 6, 12},
	} {
		sink, authority := threadsFor(c.cores, c.nodes, false), threadsFor(c.cores, c.nodes, true)
		if sink != c.sink || authority != c.authority {
			t.Errorf("%+v: got %d and %d", c, sink, authority)
		}
	}
}

func TestAnAuthorityNodeWithLittleMemoryGoesWithoutHugePages(t *testing.T) {
	for limit, want := range map[int64]bool{0: true, 300 << 20: false, 8 << 30: true} {
		if hasRoomForHugePages(true, limit) != want || !hasRoomForHugePages(false, limit) {
			t.Errorf("a limit of %d bytes is misjudged", limit)
		}
	}
}

func TestNeighboursShareAHost(t *testing.T) {
	nodes := []*apiv1.Node{
		{PeerAddress: "127.0.0.1:1"}, {PeerAddress: "[::1]:2"}, {PeerAddress: "localhost:3", Removed: true},
		{PeerAddress: "a.example:1"}, {PeerAddress: "a.example:2"}, {PeerAddress: "b.example:1"},
	}
	for self, want := range map[int]int{0: 2, 3: 2, 5: 1} {
		if got := neighbours(nodes, nodes[self]); got != want {
			t.Errorf("%s has %d neighbours, want %d", nodes[self].PeerAddress, got, want)
		}
	}
}
