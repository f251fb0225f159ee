//go:build integration

package sdksuite

import (
	"fmt"
	"time"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/internal/dev/local/localtest"
)

func lifecycle(w *world) {
	a := w.operatorAgent()
	do := func(op, root, want string, lines ...string) {
		w.t.Helper()
		got := w.expect(a.decide(request{Op: op, Key: root, Epoch: 1, Service: externalService}), want)
		w.expectKeys(op, got.Lines, lines...)
	}
	do("suspend", "run", "", "run 1 a test")
	w.expect(a.begin(w.answered("k", 200))(), "SUSPENDED")
	do("resume", "run", "", "run")
	w.expect(a.decide(w.answered("k", 200)), "committed")

	do("suspendAll", "", "", "acknowledged")
	w.expect(a.begin(w.answered("wide", 200))(), "SUSPENDED")
	do("suspendService", externalService, "", externalService)
	do("suspendedServices", "", "", "a test", "one")
	do("resumeAll", "", "", externalService)
	do("resumeService", externalService, "")
	w.expect(a.decide(w.answered("wide", 200)), "committed")

	do("block", "ada", "")
	do("blocks", "", "", "ada a test")
	do("mortal", "ada", "FORBIDDEN")
	do("unblock", "ada", "")
	grant := w.expect(a.decide(request{Op: "mortal", Key: "ada", Service: externalService}), "")
	renewed := w.expect(a.decide(request{Op: "renew", Key: "ada", Epoch: 1}), "")
	if expiry, err := time.Parse(time.RFC3339, renewed.Lines[0]); err != nil || time.Until(expiry) < time.Hour/2 {
		w.t.Errorf("the root expires at %s (%v)", renewed.Lines, err)
	}
	w.expectKeys("finish", w.expect(w.agent().decide(request{Op: "finish", Token: grant.Token}), "").Lines, "finished")
	do("renew", "ada", "REVOKED")
	do("resume", "ada", "REVOKED")

	do("mortal", "brief", "")
	w.expect(a.decide(request{Op: "renew", Key: "brief", Epoch: 1, Once: true}), "")
	localtest.Eventually(w.t, func() error {
		state, err := w.operator.GetRevocation(w.t.Context(), &apiv1.RootEpoch{Root: "brief"})
		if state.GetReason() != "expired" {
			return fmt.Errorf("the root is %v (%w)", state, err)
		}
		return nil
	})
}

func stops(w *world) {
	a := w.operatorAgent()
	finished := w.expect(w.agent().decide(request{Op: "finishCarrier", Token: w.token}), "")
	w.expectKeys("finishCarrier", finished.Lines, "run/1/1")
	w.expect(a.decide(w.atomic("before")), "committed")
	w.expect(w.agent().decide(request{Op: "stop", Key: "run/1/1"}), "FORBIDDEN")
	w.expect(a.decide(request{Op: "stop", Key: "run/1/9"}), "NOT_FOUND")
	stopped := w.expect(a.decide(request{Op: "stop", Key: "run/1/1"}), "")
	w.expectKeys("stop", stopped.Lines, "run/1/1 acknowledged true")
	w.expect(a.decide(w.atomic("after")), "REVOKED")
}
