//go:build integration

package temporal

import (
	"strings"
	"time"

	enumspb "go.temporal.io/api/enums/v1"
)

// untilTaskFails returns once one of the workflow's tasks has failed with that text. A history has only a task's first
// try, which may time out on a slow machine. A signal begins a new task.
func (r *rig) untilTaskFails(id, why string) {
	asked := time.Now()
	r.Until(id+" has a failed task", func() bool {
		if strings.Contains(r.history(id, "").String(), why) {
			return true
		}
		if time.Since(asked) > 20*time.Second {
			asked = time.Now()
			r.Must(r.temporal.SignalWorkflow(r.Ctx, id, "", "again", nil))
		}
		return false
	})
}

// detachedChild meets a suspension at a child's start. That fails the task, until a resume or a revoke.
func detachedChild(r *rig) {
	child := func(id string) step {
		return step{Do: "abandon", ID: id, Steps: []step{signal, once}}
	}
	resumed := r.run("detaching", "detacher", signal, child("freed child"))
	r.run("detaching in vain", "vain", signal, child("barred child"), sleep)
	for root, id := range map[string]string{"detaching": "detacher", "detaching in vain": "vain"} {
		r.suspend(root)
		r.signal(id)
		r.untilTaskFails(id, "has given a detached child no carrier")
	}
	r.resume("detaching")
	r.Acknowledge("detaching in vain")

	// The child has a carrier of its own, so it outlives its root once it is rebound alone.
	r.wantResults(resumed)
	r.createRoot("detached")
	r.Must(r.Rebind(r.untilCarrier("detaching", "freed child"), "detached"))
	r.Acknowledge("detaching")
	r.signal("freed child")
	r.wantResults(r.temporal.GetWorkflow(r.Ctx, "freed child", ""), fresh)

	r.wantCancelled("vain")
	r.wantTree("detaching in vain", "/vain 0")
}

// earlyClose returns in the task that starts a detached child. A request to cancel lets the run close.
func earlyClose(r *rig) {
	r.run("hasty", "hasty", step{Do: "detach", ID: "dropped child", Steps: []step{once}})
	r.untilTaskFails("hasty", "would close before its detached child has started")
	if status := r.describe("hasty").WorkflowExecutionInfo.Status; status != enumspb.WORKFLOW_EXECUTION_STATUS_RUNNING {
		r.Fatalf("the workflow is %s", status)
	}
	r.Must(r.temporal.CancelWorkflow(r.Ctx, "hasty", ""))
	r.Until("it has closed", func() bool { return r.describe("hasty").WorkflowExecutionInfo.CloseTime != nil })
}
