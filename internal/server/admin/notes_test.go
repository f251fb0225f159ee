package admin

import (
	"context"
	"fmt"
	"slices"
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

// noteCluster has the service "s" with replicas on nodes 4 to 6. Node 1 has none, and its certificate names "s".
// So does that of node 2, while node 3 is another service's. A node knows a certificate once a frame has come.
func noteCluster(t *testing.T) (machines map[topology.NodeID]*machine, heard *[7]bool) {
	machines, heard = map[topology.NodeID]*machine{}, new([7]bool)
	first := idleServer(t).config
	for id := topology.NodeID(1); id <= 6; id++ {
		m, config := &machine{peers: machines}, first
		config.Self, config.Host, config.Network = id, machineHost{m: m}, m
		config.Problems, config.Stopping = func() []string { return nil }, func() bool { return false }
		config.Hear = func(string, []byte) []byte {
			heard[id] = true
			return fmt.Append(nil, id)
		}
		config.Peers.Certified = func(other topology.NodeID) []string {
			if _, met := m.met.Load(other); !met {
				return nil
			} else if other == 3 {
				return []string{"another"}
			}
			return []string{"s"}
		}
		m.Server, machines[id] = New(config), m
		go m.answerQuestions(t.Context())
	}
	return machines, heard
}

func TestNotesPassBetweenAllNodesOfAServiceAndNoOthers(t *testing.T) {
	for name, c := range map[string]struct {
		from   topology.NodeID
		silent []topology.NodeID
		want   string
		all    bool
	}{
		"from a node with no replica":  {from: 1, want: `["2" "4" "5" "6"]`, all: true},
		"to nodes that it has not met": {from: 4, want: `["1" "2" "5" "6"]`, all: true},
		"an unmet node is silent":      {from: 4, silent: []topology.NodeID{1}, want: `["2" "5" "6"]`},
		"no node with a replica":       {from: 1, silent: []topology.NodeID{4, 5, 6}, want: `[]`},
		"from another service's node":  {from: 3, want: `[]`},
	} {
		synctest.Test(t, func(t *testing.T) {
			machines, heard := noteCluster(t)
			for _, id := range c.silent {
				delete(machines, id)
			}
			answers, all := machines[c.from].TellPeers(t.Context(), "s", nil)
			slices.SortFunc(answers, slices.Compare)
			if got := fmt.Sprintf("%q", answers); got != c.want || all != c.all || heard[3] {
				t.Errorf("%s: got %s and %t, want %s and %t; heard by %v", name, got, all, c.want, c.all, *heard)
			}
		})
	}
}

func TestANodeThatLacksAServicesCodeIsNoWitness(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		machines, _ := noteCluster(t)
		tell := func() ([][]byte, error) {
			ctx, cancel := context.WithTimeout(t.Context(), statusTimeout)
			defer cancel()
			return machines[4].TellWitnesses(ctx, "s", nil)
		}
		delete(machines, 6)
		if answers, err := tell(); err != nil || fmt.Sprintf("%q", answers) != `["4" "5"]` {
			t.Errorf("with one witness down, it got %q and %v", answers, err)
		}
		synctest.Wait()
		machines[5].config.Hear = func(string, []byte) []byte { return nil }
		if answers, err := tell(); err == nil {
			t.Errorf("it took %q for most witnesses", answers)
		}
	})
}
