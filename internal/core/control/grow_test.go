package control

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

func grow(name string, partitions uint32, nodes ...string) *pb.ChangeControl {
	request := &apiv1.GrowServiceRequest{Service: name, Partitions: partitions, Nodes: nodes}
	return &pb.ChangeControl{Secret: operatorKey, Change: &pb.ChangeControl_GrowService{GrowService: request}}
}

// growable has the service "mail" on n1 to n3, and the nodes n4 to n6 without it. n4 and n5 share a zone.
func growable(t *testing.T) *pb.ControlState {
	state := after(t, addService("mail", 1, "n1", "n2", "n3"), addNode(newNode("n5", 5)), addNode(newNode("n6", 6)))
	for i, zone := range []string{"a", "b", "c", "a", "a", "b"} {
		state.Map.Nodes[i].Zone = zone
	}
	state.Map.ClusterVersion = uint32(topology.ThirdVersion)
	return state
}

func TestGrowingSpreadsLeadersAndZones(t *testing.T) {
	for want, change := range map[string]*pb.ChangeControl{
		"mail.1 [2 3 1] mail.2 [3 1 2] mail.3 [1 2 3]": grow("mail", 4),
		"mail.1 [4 6 3] mail.2 [5 6 3]":                grow("mail", 3, "n3", "n4", "n5", "n6"),
	} {
		state, event, err := Decide(growable(t), change, time.Time{})
		if err != nil || event.GetAction() != "grow-service" {
			t.Fatalf("got %v, %v", event, err)
		}
		var got []string
		_, added := topology.SplitAdded(state.Map.Groups)
		for _, g := range added {
			got = append(got, fmt.Sprint(g.Name, " ", g.Members))
		}
		if strings.Join(got, " ") != want {
			t.Errorf("got %v, want %s", got, want)
		}
		for _, retry := range []*pb.ChangeControl{change, addService("mail", 1, "n1", "n2", "n3")} {
			if _, event, err := Decide(state, retry, time.Time{}); event != nil || err != nil {
				t.Errorf("a retry of %v gave %v, %v", retry, event, err)
			}
		}
	}
}

func TestGrowingRefusesWhatCannotBeDone(t *testing.T) {
	for _, c := range []struct {
		state  *pb.ControlState
		change *pb.ChangeControl
		want   string
	}{
		{growable(t), grow("post", 2), "no service"},
		{growable(t), grow("mail", 0), "none is ever removed"},
		{growable(t), grow("mail", 1<<32-1), "partitions"},
		{growable(t), grow("mail", 2, "n4", "n5"), "at least 3 nodes"},
		{growable(t), grow("mail", 2, "n4", "n5", "n9"), "n9"},
	} {
		if _, _, err := Decide(c.state, c.change, time.Time{}); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%v gave %v, want %q", c.change, err, c.want)
		}
	}
}

func TestANewServicesPartitionsAreInThreeZones(t *testing.T) {
	// The first three nodes share a zone.
	state, _, err := Decide(growable(t), addService("refunds", 6, "n1", "n4", "n5", "n2", "n6", "n3"), time.Time{})
	if err != nil {
		t.Fatal(err)
	}
	leaders := map[uint64]bool{}
	for _, g := range state.Map.Groups[len(state.Map.Groups)-6:] {
		zones := map[string]bool{}
		for _, id := range g.Members {
			zones[state.Map.Nodes[id-1].Zone] = true
		}
		if leaders[g.Members[0]] = true; len(zones) != 3 {
			t.Errorf("%s is on %v, in the zones %v", g.Name, g.Members, zones)
		}
	}
	if len(leaders) != 6 {
		t.Errorf("only %v lead", leaders)
	}
}
