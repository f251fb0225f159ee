package admin

import (
	"testing"
	"testing/synctest"

	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

func TestADebtPassesOnlyBetweenAuthorityNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		machines := authorityMachines(t)
		var taken [4]string
		for id, m := range machines {
			m.config.Owe = func(bound *pb.OwedBound) { taken[id] += string(bound.Digest) }
		}
		machines[2].Receive(sinkNode, frameOf(&pb.Probe{Owed: &pb.OwedBound{Digest: []byte("a sink's")}}))
		machines[1].ShareDebt(t.Context(), &pb.OwedBound{Digest: []byte("debt")})
		for id, want := range map[topology.NodeID]string{1: "", 2: "debt", 3: "debt"} {
			if taken[id] != want {
				t.Errorf("node %d has taken %q, want %q", id, taken[id], want)
			}
		}
	})
}

func TestANodeWithNoReplicaHasNotToldItsPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		machines := authorityMachines(t)
		for _, id := range machines[1].others() {
			if machines[id] == nil {
				machines[id] = &machine{peers: machines}
				config := machines[1].config
				config.Self, config.Network, config.Authority = id, machines[id], false
				config.Host = machineHost{m: machines[id]}
				config.Hear = func(string, []byte) []byte { return []byte("a secret") }
				machines[id].Server = New(config)
				go machines[id].answerQuestions(t.Context())
			}
		}
		if answers, all := machines[1].TellPeers(t.Context(), "s", nil); all || answers != nil {
			t.Errorf("a node with no replica got %q, and all have answered: %t", answers, all)
		}
		if _, all := machines[1].TellPeers(t.Context(), "not on the map yet", nil); all {
			t.Error("a node that knows no peer has told them all")
		}
		if answers, all := machines[sinkNode].TellPeers(t.Context(), "s", nil); !all || len(answers) != 2 {
			t.Errorf("a node with a replica got %q, and all have answered: %t", answers, all)
		}
	})
}
