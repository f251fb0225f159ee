package admin

import (
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

func TestASuspensionForgetsADeadSenderButNotAtOnce(t *testing.T) {
	says := func(progress ...*apiv1.UnfencedProgress) map[topology.NodeID]*pb.Probe {
		return map[topology.NodeID]*pb.Probe{1: {Status: &apiv1.NodeStatus{UnfencedProgress: progress}}}
	}
	for name, c := range map[string]struct {
		later           map[topology.NodeID]*pb.Probe
		atLeast, atMost time.Duration
	}{
		"its node has forgotten it": {says(), 3 * time.Second, 10 * time.Second},
		"its node is silent":        {nil, time.Minute, 70 * time.Second},
	} {
		state := &pb.ControlState{Observations: []*pb.Observation{{Service: "api"}}}
		heard, began := newPasses(state, &apiv1.SuspendedServices{All: true}), time.Now()
		heard.add(says(&apiv1.UnfencedProgress{Service: "api", Sender: "edge", Passed: 1}), began)
		var waited time.Duration
		for len(heard.underWay()) > 0 && waited <= c.atMost {
			waited += time.Second
			heard.add(c.later, began.Add(waited))
		}
		if waited < c.atLeast || waited > c.atMost {
			t.Errorf("%s: it waited %v", name, waited)
		}
	}
}
