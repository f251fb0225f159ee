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
