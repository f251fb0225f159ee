package control

import (
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/replica"
	"github.com/rootfence/rootfence/internal/replica/store"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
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
}

// countingLeader counts proposals, and applies none.
type countingLeader struct {
	replica.Leader
	now       replica.Instant
	suspect   bool
	proposals int
}

func (l *countingLeader) Now() replica.Instant      { return l.now }
func (l *countingLeader) WallTime() time.Time       { return time.Time{} }
func (l *countingLeader) Suspect() bool             { return l.suspect }
func (l *countingLeader) Propose([]byte, func(any)) { l.proposals++ }

func TestAHoldThatItsCommandLeftExpires(t *testing.T) {
	state, leader := withProxy(t, topology.FifthVersion), &countingLeader{}
	state.Holds = []*pb.ServiceHold{{Service: "crm", Id: "a"}}
	db := must.Get(store.NewMemory().Open("state"))
	r := &role{machine: Open(state)(nil, db).(*machine), leader: leader, proposed: state}
	for i, step := range []struct {
		now     replica.Instant
		suspect bool
		held    string
	}{
		{0, false, "a"}, {holdLife - 1, false, "a"}, {holdLife, true, "a"},
		{holdLife, false, "a"}, {2 * holdLife, false, ""}, {3 * holdLife, false, ""},
	} {
		leader.now, leader.suspect = step.now, step.suspect
		wake := r.Step()
		if FindHold(r.proposed, "crm") != step.held || step.held != "" && !step.suspect && wake > step.now+holdLife {
			t.Fatalf("step %d left the holds %v until %v", i, r.proposed.Holds, wake)
		}
	}
	if leader.proposals != 1 || r.proposed.Version != state.Version+1 {
		t.Errorf("%d proposals led from version %d to %d", leader.proposals, state.Version, r.proposed.Version)
	}
}
