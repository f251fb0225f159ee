package automation

import (
	"bytes"
	"net/http"
	"testing"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/internal/dev/local"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/test/fleet"
	"github.com/rootfence/rootfence/test/must"
)

func TestAStopOutlivesACrashAndIsAnnouncedWithItsRevision(t *testing.T) {
	r := newReceiver(t, always(http.StatusOK))
	f := fleet.Start(t, local.Spec{Colocate: true, Shards: 1, Services: fleet.StandIns("crm"), Webhook: r.URL})
	carrier := f.Root("run", 2, "crm")[1]
	admitted := must.Get(f.Client.Sink("crm", client.Options{}).Admit(f.Ctx, &apiv1.AdmitRequest{
		Token: carrier.Token, Key: "k", Holder: "holder", PayloadDigest: make([]byte, 32),
	}))
	_, err := f.Client.RevokeCarrier(f.Ctx, &apiv1.RevokeCarrierRequest{Carrier: carrier.Id, WaitMs: new(uint32(300))})
	f.Want(err, reason.Pending)
	f.KillAll()
	f.Each(f.Cluster.Restart, f.Nodes("authority")...)
	f.Must(f.Cluster.WaitReady(f.Ctx))
	must.Get(f.Client.SettlePermit(f.Ctx, &apiv1.SettlePermitRequest{
		Permit: admitted.Permit, Outcome: "unknown", UpstreamFinished: true, Note: "the call timed out",
	}))
	stop := f.StopCarrier(carrier.Id)
	announced := func(kind string, indeterminate int) {
		e := r.await(f, kind, stop)
		if e.Data.Indeterminate != indeterminate ||
			!bytes.Contains(e.body, []byte(`"stop":{"root":"run","epoch":1,"carrier":"run/1/2"}`)) {
			t.Errorf("the event is %s", e.body)
		}
	}
	announced("certificate.final", 1)
	must.Get(f.Client.AmendOutcome(f.Ctx, &apiv1.AmendOutcomeRequest{
		Service: "crm", Carrier: carrier.Id, Key: "k", Outcome: "committed", Note: "the CRM has it",
	}))
	announced("certificate.revised", 0)
	f.Certified(stop, carrier, certificate.AcceptedBeforeCut, 1)
}

func TestOnlyTheWholeOfAStopInPartsIsAnnouncedAsAcknowledged(t *testing.T) {
	r := newReceiver(t, always(http.StatusOK))
	f := fleet.Start(t, local.Spec{Colocate: true, Shards: 2, Services: fleet.StandIns("crm"), Webhook: r.URL})
	agent := f.Root("old", 1, "crm")[0]
	f.Root("new", 1, "crm")
	must.Get(f.Client.Rebind(f.Ctx, &apiv1.RebindRequest{Carriers: []string{agent.Id}, ToRoot: "new", ToEpoch: 1}))
	payer := must.Get(f.Client.Spawn(f.Ctx, &apiv1.SpawnRequest{
		Token: agent.Token, Carriers: []*apiv1.CarrierSpec{{Name: "payer", Kind: "task", Services: []string{"crm"}}},
	})).Carriers[0]
	admitted := must.Get(f.Client.Sink("crm", client.Options{}).Admit(f.Ctx, &apiv1.AdmitRequest{
		Token: payer.Token, Key: "k", Holder: "holder", PayloadDigest: make([]byte, 32),
	}))
	_, err := f.Client.RevokeCarrier(f.Ctx, &apiv1.RevokeCarrierRequest{Carrier: agent.Id, WaitMs: new(uint32(300))})
	f.Want(err, reason.Pending)
	parts := reason.ToProto(err).Revocations
	if e := r.await(f, "certificate.final", parts[0].Root); !bytes.Contains(e.body, []byte(`"part":true`)) {
		t.Errorf("the event of a part is %s", e.body)
	}

	// The event is owed across a crash, and nobody asks about the stop again.
	f.KillAll()
	f.Each(f.Cluster.Restart, f.Nodes("authority")...)
	f.Must(f.Cluster.WaitReady(f.Ctx))
	for _, e := range r.tried() {
		if bytes.Contains(e.body, []byte(`"state":"acknowledged"`)) {
			t.Errorf("a call is open, and the event is %s", e.body)
		}
	}
	must.Get(f.Client.SettlePermit(f.Ctx, &apiv1.SettlePermitRequest{
		Permit: admitted.Permit, Outcome: "committed", Note: "the CRM has it",
	}))
	whole := r.await(f, "stop.final", parts[0].Root)
	for _, want := range []string{`"state":"acknowledged"`, `"carrier":"old/1/1"`, `{"root":"` + parts[1].Root} {
		if !bytes.Contains(whole.body, []byte(want)) {
			t.Errorf("the event lacks %s: %s", want, whole.body)
		}
	}
}
