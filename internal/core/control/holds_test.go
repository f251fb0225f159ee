package control

import (
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
)

func TestAChangeNeedsItsOwnHold(t *testing.T) {
	hold := func(id string) *pb.ChangeControl {
		return &pb.ChangeControl{Change: &pb.ChangeControl_Hold{Hold: &pb.ServiceHold{Service: "crm", Id: id}}}
	}
	allow := func(header, id string) *pb.ChangeControl {
		settings := &apiv1.ProxySettings{AllowHeaders: []string{header}}
		request := &apiv1.SetServiceRequest{Service: "crm", Settings: settings}
		return &pb.ChangeControl{Change: &pb.ChangeControl_SetService{SetService: request}, HoldId: id}
	}
	state := withProxy(t, topology.FifthVersion)
	for i, step := range []struct {
		change  *pb.ChangeControl
		held    string
		refusal reason.Reason
	}{
		{hold("a"), "a", ""}, {hold("b"), "b", ""}, {allow("Cookie", "a"), "b", reason.Unavailable},
		{hold(""), "", ""}, {allow("Cookie", "b"), "", reason.Unavailable},
		{hold("c"), "c", ""}, {allow("X-Other", ""), "", ""}, {allow("Cookie", "c"), "", reason.Unavailable},
		{hold("d"), "d", ""}, {allow("Cookie", "d"), "", ""}, {allow("Cookie", "d"), "", ""},
	} {
		next, _, err := Decide(state, by(operatorKey, step.change), time.Time{})
		if err == nil {
			state = next
		}
		if reason.Of(err) != step.refusal || FindHold(state, "crm") != step.held {
			t.Fatalf("step %d got %v, and left the holds %v", i, err, state.Holds)
		}
	}
	if _, _, err := Decide(withProxy(t, topology.FourthVersion), by(operatorKey, hold("a")), time.Time{}); err == nil {
		t.Error("a cluster whose proxies may know no hold took one")
	}
}
