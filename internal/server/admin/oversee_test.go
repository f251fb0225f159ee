package admin

import (
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

func TestTheCommonVersionIsTheLowestOfEveryNodeInTheMap(t *testing.T) {
	nodes := []*apiv1.Node{{Id: 1}, {Id: 2}, {Id: 3, Removed: true}}
	for _, c := range []struct {
		said map[topology.NodeID]uint32
		want uint32
	}{
		{map[topology.NodeID]uint32{1: 4, 2: 3}, 3},
		{map[topology.NodeID]uint32{1: 3, 2: 2}, 2},
		{map[topology.NodeID]uint32{1: 3, 2: 3, 3: 2}, 3},
		{map[topology.NodeID]uint32{1: 3, 3: 3}, 0},
	} {
		answers := map[topology.NodeID]*pb.Probe{}
		for id, version := range c.said {
			answers[id] = &pb.Probe{Status: &apiv1.NodeStatus{HighestVersion: version}}
		}
		if got := commonVersion(nodes, answers); got != c.want {
			t.Errorf("the nodes said %v, and the common version is %d", c.said, got)
		}
	}
}
