package authorityapi

import (
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/wire/pb"
)

func TestAServiceAddedAfterARestoreMayHaveLostCalls(t *testing.T) {
	state := &pb.ControlState{Map: &apiv1.ClusterMap{
		Generation: 2, Restored: []*apiv1.Restored{{LastGroup: 3}},
		Services: []*apiv1.Service{{Name: "crm", External: true}, {Name: "payments"}},
	}}
	added := &apiv1.Group{Id: 4, Service: "crm"}
	if !awaitsWordOnLostCalls(state, added) {
		t.Error("the lost cluster may have had the service too, and nobody has said that its calls have ended")
	}
	for _, g := range []*apiv1.Group{{Id: 5, Service: "crm", Added: true}, {Id: 6, Service: "payments"}} {
		if awaitsWordOnLostCalls(state, g) {
			t.Errorf("%v awaits a word", g)
		}
	}
	state.Suspensions = &pb.ServiceSuspensionsRecord{AllLostEnded: true}
	if awaitsWordOnLostCalls(state, added) {
		t.Error("the word about all lost calls does not cover a later service")
	}
}
