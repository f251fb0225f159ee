package peer_test

import (
	"sync/atomic"
	"testing"

	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

func TestANodeIsReportedOnceItsPortAndItsConnectionsHaveClosed(t *testing.T) {
	c := newCluster(t)
	ofA, ofB := listen(t), listen(t)
	c.entry(1).PeerAddress, c.entry(2).PeerAddress = ofA.Addr().String(), ofB.Addr().String()
	a, b := serve(t, c.config(1), ofA), serve(t, c.config(2), ofB)
	var stopped atomic.Uint64
	a.OnStopped(func(id topology.NodeID) { stopped.Store(uint64(id)) })
	eventually(t, "a hears b", func() bool {
		b.Send(a.id, replica.LaneRaft, []byte("hello"))
		return len(a.inbox) > 0
	})
	dials := b.Stats().Dials

	ofB.Close()
	eventually(t, "a has been refused", func() bool {
		a.Send(b.id, replica.LaneRaft, []byte("hello"))
		return a.Stats().DroppedFrames > 0
	})
	early := stopped.Load()
	eventually(t, "a still hears b", func() bool {
		b.Send(a.id, replica.LaneRaft, []byte("again"))
		return len(a.inbox) > 0 && string(a.next().frame) == "again"
	})
	// On a crowded machine b's connection may have timed out, which makes the report right.
	if early != 0 && b.Stats().Dials == dials {
		t.Fatal("a node that still had a connection was reported")
	}

	b.Close()
	eventually(t, "b is reported", func() bool {
		a.Send(b.id, replica.LaneRaft, []byte("hello"))
		return stopped.Load() == uint64(b.id)
	})
}
