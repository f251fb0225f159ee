package admin_test

import (
	"testing"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/must"
)

func TestALateOrForeignRequestReplacesNoNewerChange(t *testing.T) {
	r := newRig(t, local.Spec{Services: []local.Service{tickets}, Colocate: true})
	t.Run("a change of settings", r.lateChanges)
	t.Run("a renewal", r.lateRenewals)
	t.Run("a lift", r.staleLift)
	t.Run("a resume of a service", r.staleServiceResume)
	t.Run("a limited key's resume by number", r.foreignResume)
}

func (r *rig) lateChanges(t *testing.T) {
	cluster := r.client.Cluster(client.Options{})
	for _, c := range []struct {
		id        string
		off, want bool
	}{
		{"changes nothing", false, false}, {"off", true, true}, {"changes nothing", false, true},
		{"on", false, false}, {"off", true, false}, {"", true, true}, {"", false, false},
	} {
		request := &apiv1.SetRepairRequest{Repair: &apiv1.RepairSettings{Off: c.off}, ChangeId: c.id}
		if repair := must.Get(cluster.SetRepair(r.ctx(), request)).Map.Repair; repair.GetOff() != c.want {
			t.Errorf("after %+v the setting is %v", c, repair)
		}
	}
}

func (r *rig) lateRenewals(t *testing.T) {
	const hourMs = 3_600_000
	create := &apiv1.CreateRootRequest{Root: "renewed", Services: []string{"tickets"}, TtlMs: hourMs}
	must.Get(r.client.CreateRoot(r.ctx(), create))
	for _, c := range []struct {
		sender      string
		sequence    uint64
		hours, want uint32
	}{
		{"a", 1, 2, 2}, {"a", 3, 9, 9}, {"a", 1, 2, 9}, {"a", 2, 20, 9}, {"b", 1, 5, 5}, {"a", 3, 9, 5}, {"", 0, 3, 3},
	} {
		request := &apiv1.RenewRequest{Root: "renewed", TtlMs: c.hours * hourMs, Sender: c.sender, Sequence: c.sequence}
		expires := must.Get(time.Parse(time.RFC3339, must.Get(r.client.Renew(r.ctx(), request)).ExpiresAt))
		if left := time.Until(expires).Round(time.Hour); left != time.Duration(c.want)*time.Hour {
			t.Errorf("after %+v the root has %v", c, left)
		}
	}
}

func (r *rig) staleLift(t *testing.T) {
	block := func(why string) *apiv1.UnblockRequest {
		revoke := &apiv1.RevokeRequest{Labels: map[string]string{"user": "ada"}, Block: true, Reason: why}
		must.Get(r.client.Revoke(r.ctx(), revoke))
		seen := must.Get(r.client.ListBlocks(r.ctx(), &apiv1.ListBlocksRequest{})).Blocks[0]
		return &apiv1.UnblockRequest{Labels: seen.Labels, Revision: seen.Revision}
	}
	older, newer := block("older"), block("newer")
	if _, err := r.client.Unblock(r.ctx(), older); reason.Of(err) != reason.Invalid {
		t.Errorf("the lift of a block that was replaced got %v", err)
	}
	if left := must.Get(r.client.Unblock(r.ctx(), newer)).Remaining; len(left) > 0 {
		t.Errorf("these still stand: %v", left)
	}
}

func (r *rig) staleServiceResume(t *testing.T) {
	services, wait := []string{"tickets"}, new(uint32(30_000))
	suspend := func() *apiv1.ResumeServicesRequest {
		must.Get(r.client.SuspendServices(r.ctx(), &apiv1.SuspendServicesRequest{Services: services, WaitMs: wait}))
		seen := must.Get(r.client.ListServiceSuspensions(r.ctx(), &apiv1.ListServiceSuspensionsRequest{}))
		return &apiv1.ResumeServicesRequest{Services: services, Suspension: seen.Suspensions[0].Number, WaitMs: wait}
	}
	older, newer := suspend(), suspend()
	if _, err := r.client.ResumeServices(r.ctx(), older); reason.Of(err) != reason.Invalid {
		t.Errorf("the resume of a suspension that was replaced got %v", err)
	}
	must.Get(r.client.ResumeServices(r.ctx(), newer))
}

func (r *rig) foreignResume(t *testing.T) {
	key := &apiv1.CreateKeyRequest{Name: "tenant", Roles: []string{"issuer", "revoker:tenant"}}
	tenant := r.connect(must.Get(r.client.Cluster(client.Options{}).CreateKey(r.ctx(), key)).Secret)
	must.Get(tenant.CreateRoot(r.ctx(), &apiv1.CreateRootRequest{Root: "suspect", Services: []string{"tickets"}}))
	r.run("suspend suspect --reason looking")
	resume := &apiv1.ResumeRequest{Roots: []*apiv1.RootEpoch{{Root: "suspect", Epoch: 1}}, Suspension: 1}
	if _, err := tenant.Resume(r.ctx(), resume); reason.Of(err) != reason.Forbidden {
		t.Errorf("the tenant's resume of the operator's suspension got %v", err)
	}
}
