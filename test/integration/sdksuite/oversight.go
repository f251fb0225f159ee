//go:build integration

package sdksuite

import (
	"bytes"
	"fmt"
	"os"
	"slices"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
	"github.com/rootfence/rootfence/test/must"
)

func beforeAndAfter(w *world) {
	a := w.operatorAgent()
	expectLines := func(got reply, want ...string) {
		w.t.Helper()
		if !slices.Equal(got.Lines, want) {
			w.t.Errorf("got %q, want %q", got.Lines, want)
		}
	}
	w.expect(a.decide(w.answered("done", 200)), "committed")
	w.expect(a.decide(w.answered("held", 500)), "open")
	activity := request{Op: "activity", Key: "run"}
	w.expect(w.agent().decide(activity), "FORBIDDEN")
	expectLines(w.expect(a.decide(activity), ""), "run/1/1: 1 committed, 1 open",
		"held at "+externalService+": open", "done at "+externalService+": committed")
	localtest.Eventually(w.t, func() error { // A slow node's counts are left out.
		got := w.expect(a.decide(request{Op: "top", Key: "run"}), "").Lines
		if !slices.Equal(got, []string{"run/1/1 at " + externalService + ": 1, 0.2"}) {
			return fmt.Errorf("the busiest are %q", got)
		}
		return nil
	})

	_, err := w.operator.SettlePermit(w.t.Context(),
		&apiv1.SettlePermitRequest{Permit: w.permits()["held"].GetPermit(), Outcome: "committed", Note: "in the log"})
	must.Do(w.t, err)
	w.expect(a.decide(request{Op: "revoke", Key: "run"}), "")
	found := w.expect(a.decide(request{Op: "incident", Key: "A TEST"}), "")
	expectLines(found, "operator: run acknowledged")
	trust := must.Get(certificate.ParseTrust(must.Get(os.ReadFile(w.cluster.File.TrustFile))))
	bundle, err := certificate.VerifyBundle(bytes.NewReader(found.Bundle), int64(len(found.Bundle)), trust)
	must.Do(w.t, err)
	if bundle.Index.Incident != "a test" || bundle.Summaries[0].Counts.Effects != 2 {
		w.t.Errorf("the bundle is %+v", bundle)
	}
}
