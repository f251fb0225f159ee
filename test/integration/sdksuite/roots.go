//go:build integration

package sdksuite

import (
	"reflect"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/test/must"
)

// operatorAgent starts a driver whose key has every role.
func (w *world) operatorAgent() *agent {
	file := w.cluster.File
	return startAgent(w.t, w.driver, file.OperatorKey, file.Nodes[0].URL, w.upstream.URL, file.CAFile)
}

func (w *world) expectRevocation(got reply, want revocation) {
	w.t.Helper()
	if len(got.Revocations) == 1 {
		slices.Sort(got.Revocations[0].Survivors)
	}
	if !reflect.DeepEqual(got.Revocations, []revocation{want}) {
		w.t.Errorf("got %+v, want %+v", got.Revocations, want)
	}
}

func lifeOfARoot(w *world) {
	a := w.operatorAgent()
	create := request{Op: "create", Key: "job", Service: externalService}
	w.expect(w.agent().decide(create), "FORBIDDEN")
	grant := w.expect(a.decide(create), "")
	spawn := func(root reply, name string) string {
		return w.expect(
			a.decide(request{Op: "spawn", Token: root.Token, Service: externalService, Key: name}),
			"",
		).Token
	}
	spawn(reply{Token: w.token}, "a live one with the same service")
	kept := spawn(grant, "kept")
	w.token = spawn(grant, "in doubt")
	w.expect(a.decide(w.answered("k", 501)), "unknown")
	rebound := w.expect(a.decide(request{Op: "rebind", Carriers: []string{"job/1/1"}, Key: "run", Epoch: 1}), "")
	w.expectKeys("the rebind", rebound.Rebound, "job/1/1")

	w.expect(a.decide(request{Op: "revoke", Key: "no such root"}), "NOT_FOUND")
	w.expectRevocation(w.expect(a.decide(request{Op: "revoke", Key: "job"}), ""), revocation{
		State: "acknowledged", Rebound: 1, Indeterminate: 1,
		Survivors: []string{"job/1/1 rebound run", "job/1/2 indeterminate"},
	})
	served, err := w.operator.GetCertificate(w.t.Context(), &apiv1.RootEpoch{Root: "job", Epoch: 1})
	must.Do(w.t, err)
	got := w.expect(a.decide(request{Op: "certificate", Key: "job", Epoch: 1}), "")
	if !got.Final || got.Envelope != served.Envelope {
		w.t.Errorf("the certificate is %+v, and in Go %v", got, served)
	}
	w.expect(a.decide(request{Op: "certificate", Key: "job"}), "INVALID")
	w.expect(a.decide(create), "REVOKED")

	next := w.expect(a.decide(request{Op: "reauthorize", Key: "job", Epoch: 1}), "")
	if next.Epoch != 2 {
		w.t.Errorf("the next epoch is %d", next.Epoch)
	}
	partly := request{Op: "rebind", Carriers: []string{"job/1/2", "run/1/2"}, Key: "job", Epoch: 2}
	w.expectKeys("a rebind that partly failed", w.expect(a.decide(partly), "REVOKED").Rebound, "run/1/2")
	for _, w.token = range []string{kept, spawn(next, "new")} {
		w.expect(a.decide(w.answered("k", 200)), "committed")
	}
}

func forcedRevoke(w *world) {
	a := w.operatorAgent()
	w.expect(a.decide(w.answered("k", 500)), "open")
	pending := w.expect(a.begin(request{Op: "revoke", Key: "run", Once: true})(), "PENDING")
	if len(pending.Revocations) != 1 || pending.Revocations[0].OpenPermits != 1 {
		w.t.Errorf("the pending revoke shows %+v", pending.Revocations)
	}
	waiting := a.begin(request{Op: "revoke", Key: "run"})
	_, err := w.operator.AbandonPermits(w.t.Context(),
		&apiv1.AbandonPermitsRequest{Permits: []string{w.permits()["k"].GetPermit()}, Note: "nobody knows"})
	must.Do(w.t, err)
	w.expectRevocation(w.expect(waiting(), "FORCED"),
		revocation{State: "forced", Indeterminate: 1, Survivors: []string{"run/1/1 indeterminate"}})
}
