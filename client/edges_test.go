package client

import (
	"sync/atomic"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

// newFakeEdges returns a client of three edges. Those for which reaches is false are cut off from the nodes.
func newFakeEdges(t *testing.T, reaches func(*fakeNode) bool) *Client {
	f, _ := newFakeCluster(t, func(n *fakeNode) {
		n.edge.Store(true)
		n.onCommit = func(string, *apiv1.CommitRequest) error {
			if reaches(n) {
				return nil
			}
			return reason.Unavailable.Errorf("no node can be reached")
		}
	})
	c, _ := f.behindOtherURLs(t)
	return c
}

func TestTheOneEdgeThatReachesTheNodesIsFound(t *testing.T) {
	t.Parallel()
	var healthy atomic.Value
	c := newFakeEdges(t, func(n *fakeNode) bool { return n.name() == healthy.Load() })
	for _, name := range []string{"n1", "n2", "n3"} {
		healthy.Store(name)
		if got := must.Get(c.Commit(patient(t), "pay", commit("k"))).Receipt.Id; got != name {
			t.Errorf("%s answered for %s", got, name)
		}
	}
	healthy.Store("n1")
	eventually(t, "single attempts, such as a guard's, have moved too", func() bool {
		return (<-start(t.Context(), c, "pay", commit("k"), Options{Once: true})).err == nil
	})
}

func TestNoOtherNodeAnswersForOneThatIsNamedThroughAnEdge(t *testing.T) {
	t.Parallel()
	c := newFakeEdges(t, func(*fakeNode) bool { return true })
	if got := <-start(patient(t), c, "pay", commit("k"), Options{Node: "n2"}); reason.Of(got.err) != reason.Invalid {
		t.Errorf("got %v, %v", got.response, got.err)
	}
}

func TestAClientOfNodesTakesNoMapFromAnEdge(t *testing.T) {
	t.Parallel()
	f, c := newFakeCluster(t, nil)
	edge := f.nodes[1]
	edge.edge.Store(true)
	f.addService("later")
	_ = c.askMap(patient(t), c.routes.Load().byName[edge.name()])
	if got := c.Map().Nodes[0].Url; got != f.nodes[0].url {
		t.Errorf("n1 is now taken to be at %s", got)
	}
}

func TestAnEdgeDoesNotHoldItsCallersLongAtASilentNode(t *testing.T) {
	c := newClient(Config{})
	defer c.Close()
	for _, relayed := range []bool{true, false} {
		closed := false
		l := &link{port: c.nodeAt("").main, calls: map[uint32]*call{}, hangUp: func(error) { closed = true }}
		l.add(&call{relayed: relayed})
		l.state, l.wire = serving, &wire{}
		for range relayCloseTicks {
			l.listen(0)
		}
		if closed != relayed {
			t.Errorf("relayed is %t, and closed is %t", relayed, closed)
		}
	}
}
