package control

import (
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/internal/wire/topology"
)

func TestATrustMustBeNarrow(t *testing.T) {
	set := func(state *pb.ControlState, edit func(*apiv1.Trust)) (*pb.ControlState, error) {
		trust := &apiv1.Trust{
			Name: "k8s", Issuer: "https://a.example", Audience: "a", Subjects: []string{"s:*"},
			Roles: []string{"operator"},
		}
		edit(trust)
		change := &pb.ChangeControl_SetTrust{SetTrust: &apiv1.SetTrustRequest{Trust: trust}}
		next, _, err := Decide(state, by(operatorKey, &pb.ChangeControl{Change: change}), time.Time{})
		return next, err
	}
	state, err := set(withProxy(t, topology.SixthVersion), func(*apiv1.Trust) {})
	if err != nil {
		t.Fatal(err)
	}
	for name, edit := range map[string]func(*apiv1.Trust){
		"no audience":    func(x *apiv1.Trust) { x.Audience = "" },
		"no subject":     func(x *apiv1.Trust) { x.Subjects = nil },
		"a bare star":    func(x *apiv1.Trust) { x.Subjects = []string{"*"} },
		"an empty claim": func(x *apiv1.Trust) { x.Claims = map[string]string{"groups": ""} },
		"plain http":     func(x *apiv1.Trust) { x.KeysUrl = "http://a.example" },
		"an edge's role": func(x *apiv1.Trust) { x.Roles = []string{"edge"} },
		"another issuer": func(x *apiv1.Trust) { x.Issuer = "https://b.example" },
	} {
		if _, err := set(state, edit); err == nil {
			t.Errorf("a trust with %s was taken", name)
		}
	}
	change := &pb.ChangeControl{Operator: &pb.VerifiedOperator{Name: "k8s/s:1", Trust: state.Trusts[0]}}
	state.Trusts = nil
	if _, err := operatorOf(state, change); err == nil {
		t.Error("a removed trust still makes an operator")
	}
}
