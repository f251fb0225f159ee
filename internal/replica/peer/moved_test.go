package peer_test

import (
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/replica/peer"
)

func TestAMoveWithoutAURLNeverGivesTheListedOne(t *testing.T) {
	config := newCluster(t).config(1)
	entry := &apiv1.Node{Id: 2, Name: "moved", Url: "http://127.0.0.1:7400", PeerAddress: "127.0.0.1:7401"}
	for to, want := range map[string]string{
		"127.0.0.1:8401": "http://127.0.0.1:8400",
		"127.0.0.2:7401": "http://127.0.0.2:7400",
		"[::1]:7301":     "http://[::1]:7300",
		"b.invalid:7401": "https://b.invalid:7400",
	} {
		config.Moved = []peer.Move{{Node: entry.Name, From: entry.PeerAddress, To: to}}
		unconnected := peer.New(config)
		if got := unconnected.URLOf(entry); got != want {
			t.Errorf("a node that has moved to %s is at %s", to, got)
		}
		unconnected.Close()
	}
}

func TestACopyWhosePeerIsDownDoesNotDialTheOriginal(t *testing.T) {
	c := newCluster(t)
	original, config, own := c.start(2), c.config(1), listen(t)
	c.start(3)
	config.Moved = []peer.Move{
		{Node: c.entry(1).Name, From: c.entry(1).PeerAddress, To: own.Addr().String()},
		{Node: c.entry(2).Name, From: c.entry(2).PeerAddress, To: c.entry(3).PeerAddress},
	}
	serve(t, config, own).failToReach(2, original)
}
