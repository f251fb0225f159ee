package client

import (
	"testing"

	"google.golang.org/protobuf/proto"
)

func TestAClientThatReachesOnlyAStrandedNodeIsCutOff(t *testing.T) {
	f, c := newFakeCluster(t, nil)
	for _, n := range f.nodes {
		n.leader.Store(0)
	}
	if err := c.CheckReach(patient(t), func() {}); err != nil {
		t.Errorf("every node answers, though none has a leader: %v", err)
	}
	f.nodes[1].kill()
	f.nodes[2].kill()
	stranded := false
	if c.CheckReach(patient(t), func() { stranded = true }) == nil || !stranded {
		t.Error("one node of three answers, and has no leader")
	}
	f.nodes[0].leader.Store(2)
	if err := c.CheckReach(patient(t), func() {}); err != nil {
		t.Errorf("the one node that answers can pass calls on: %v", err)
	}
}

func TestASpareNodeIsNotStranded(t *testing.T) {
	f, c := newFakeCluster(t, nil)
	m := proto.CloneOf(f.current.Load())
	m.Version++
	for _, g := range m.Groups {
		g.Members = []uint64{2}
	}
	f.current.Store(m)
	f.nodes[1].kill()
	f.nodes[2].kill()
	if c.CheckReach(patient(t), func() { t.Error("a node of no group has no leader to lose") }) == nil {
		t.Error("a spare's answer passed for the cluster's")
	}
}

func TestAClientKnowsWhenItHasLostMostNodes(t *testing.T) {
	f, c := newFakeCluster(t, nil)
	for killed, want := range []bool{false, true} {
		f.nodes[killed].kill()
		n := c.routes.Load().byName[f.nodes[killed].name()]
		eventually(t, "the node to fail", func() bool { return c.askMap(patient(t), n) != nil && !n.main.works() })
		if got := c.HasLostMostNodes(); got != want {
			t.Errorf("with %d of 3 nodes gone, it says %v", killed+1, got)
		}
	}
}

func TestTheNodesThatAreLostAreAskedLast(t *testing.T) {
	f, c := newFakeCluster(t, nil)
	for _, lost := range f.nodes[:2] {
		lost.kill()
		n := c.routes.Load().byName[lost.name()]
		eventually(t, "the node to fail", func() bool { return c.askMap(patient(t), n) != nil && !n.main.works() })
	}
	left := c.routes.Load().byName[f.nodes[2].name()]
	eventually(t, "the last node to answer", func() bool { return c.askMap(patient(t), left) == nil })
	for range 50 {
		if order := c.routes.Load().workingFirst(); len(order) < len(f.nodes) || order[0] != left {
			t.Fatalf("%s is the first of %d nodes", order[0].main.url, len(order))
		}
	}
}
