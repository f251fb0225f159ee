//go:build integration

package temporal

import (
	"strings"

	enumspb "go.temporal.io/api/enums/v1"
)

// stoppedWorkflow stops carriers under a root that stays live.
func stoppedWorkflow(r *rig) {
	r.run("crew", "looper", step{Do: "abandon", ID: "looper's child", Steps: []step{sleep}},
		step{Do: "abandon", ID: "looper's heir", Steps: []step{signal, once, sleep}}, sleep)
	mate := r.run("crew", "mate", signal, once)
	r.createRoot("next crew")
	heir := r.untilCarrier("crew", "looper's heir")
	r.Must(r.Rebind(heir, "next crew"))
	r.untilAttempt("looper's heir", 1)
	r.StopCarrier(r.untilCarrier("crew", "looper").Id)
	r.wantCancelled("looper")
	r.wantCancelled("looper's child")

	r.untilCarrier("next crew", "outlived crew/1")
	r.signal("looper's heir")
	r.Until("the rebound child acts", func() bool { return r.effects("next crew") == 1 })
	r.wantNoCancelRequest("looper's heir")
	r.StopCarrier(heir.Id)
	r.wantCancelled("looper's heir")
	r.signal("mate")
	r.wantResults(mate, fresh)
}

// stoppedParent is deferredCancel for a parent whose root stays live.
func stoppedParent(r *rig) {
	steps := []step{{Do: "start", ID: "quitter's heir", Steps: []step{signal, once}}, signal, once}
	r.run("quitters", "quitter", step{Do: "scoped", Shielded: true, Steps: steps})
	r.untilEvent("quitter", enumspb.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_STARTED)
	r.Must(r.temporal.CancelWorkflow(r.Ctx, "quitter", ""))
	r.createRoot("stayers")
	r.Must(r.Rebind(r.untilCarrier("quitters", "quitter's heir"), "stayers"))
	r.StopCarrier(r.untilCarrier("quitters", "quitter").Id)
	r.signal("quitter")
	r.Until("the parent has come to its end", func() bool {
		return strings.Contains(r.history("quitter", "").String(), "rootfenceIsRevoked")
	})
	if r.cancelsChild("quitter") {
		r.Fatal("a stopped workflow has cancelled its rebound child")
	}
	r.signal("quitter's heir")
	r.wantResults(r.temporal.GetWorkflow(r.Ctx, "quitter's heir", ""), fresh)
}
