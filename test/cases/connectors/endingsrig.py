"""Scenes that a Temporal worker of either language must pass. Each returns what was wrong, or nothing.

The worker has the workflows Child, Parent and Batch. Parent starts the child "ID child", and on the signal "end" ends
as its argument says. Batch runs 12 activities, with arguments of that many bytes, which wait for the file effects.go.
"""

import time

from rig import Trouble, wait_for
from taskrig import authority

from patience import PATIENCE

NO_CARRIER = "has given a detached child no carrier"
EARLY_CLOSE = "would close before its detached child has started"

# A workflow calls `mend` before it closes. The signal "await" stands for mended code, which awaits the child's start.
GO_MEND = """
func mend(ctx workflow.Context, children ...workflow.ChildWorkflowFuture) {
	if workflow.GetSignalChannel(ctx, "await").ReceiveAsync(nil) {
		for _, child := range children {
			_ = child.GetChildWorkflowExecution().Get(ctx, nil)
		}
		_ = workflow.Await(ctx, func() bool { return workflow.AllHandlersFinished(ctx) })
	}
}
"""
TS_MEND = """
async function mend(start) {
  let isMended = false;
  wf.setHandler(wf.defineSignal("await"), () => void (isMended = true));
  await null;
  if (isMended) await start;
}
"""


def carriers(rig, root):
    return authority(rig, "ListCarriers", root=root, epoch=1)["carriers"]


def has_event(rig, workflow, text):
    def seen():
        return text in str(rig.history(workflow))

    if not (wait_for_failure(rig, workflow, seen) if text in (NO_CARRIER, EARLY_CLOSE) else wait_for(seen, PATIENCE)):
        raise Trouble(f"after {PATIENCE} s: {workflow} has no {text}")
    return True


def wait_for_failure(rig, workflow, seen):
    """A history has only a task's first try, which may time out on a slow machine. A signal begins a new task."""
    for _ in range(PATIENCE // 30):
        if wait_for(seen, 30):
            return True
        rig.temporal("workflow", "signal", "-w", workflow, "--name", "again", must=False)
    return False


def family(rig, workers, name, how):
    workers.start(rig.root(name), name, "Parent", how)
    has_event(rig, name, "CHILD_WORKFLOW_EXECUTION_STARTED")
    return f"{name} child"


def live_parent(rig, workers, how, want):
    """A live workflow ends, and ends its child, as it would without the fence."""
    name = f"live-{how}"
    child = family(rig, workers, name, how)
    rig.signal(name, "end")
    got = rig.ended(name, 40), rig.ended(child, 40)
    cancelled = "EXTERNAL_WORKFLOW_EXECUTION_CANCEL_REQUESTED" in str(rig.history(name))
    return (got[0] != want or got[1] == "RUNNING" or cancelled != (how == "cancel")) and f"{name}: {got}"


def revoked_parent(rig, workers, how):
    """A revoked workflow leaves its rebound child alone, and closes after it."""
    name = f"revoked-{how}"
    child = family(rig, workers, name, how)
    rig.root("next")
    rig.rebind(f"{name}/1/2", "next")
    rig.revoke(name)
    rig.signal(name, "end")
    wait_for(lambda: "WORKFLOW_TASK_S" not in rig.history(name)[-1]["eventType"], PATIENCE, f"{name} took no signal")
    rig.temporal("workflow", "signal", "-w", child, "--name", "go", must=False)
    got = rig.ended(child, 40), rig.ended(name, 40)
    cancelled = "REQUEST_CANCEL_EXTERNAL" in str(rig.history(name))
    return (got[0] != "COMPLETED" or got[1] == "RUNNING" or cancelled) and f"{name}: {got}"


def mend_refused_close(rig, root, workflow):
    """The workflow's code has reached its close under a suspension. Resumes the root, and mends the refused run."""
    rig.cli("resume", root)

    def has_closed():
        events = rig.history(workflow)
        return "continuedExecutionRunId" in str(events[0]) or rig.status(workflow) != "RUNNING"

    if not wait_for_failure(rig, workflow, lambda: EARLY_CLOSE in str(rig.history(workflow)) or has_closed()):
        raise Trouble(f"{workflow} took no signal")
    if has_closed():
        return f"{workflow} has closed in the task that starts its detached child"
    rig.signal(workflow, "await")
    return None


def detached_child(rig, workers, name="detached", queue="main"):
    """A workflow that is told to close under a suspension must not lose its child with the policy ABANDON."""
    workers.start(rig.root(name), name, "Parent", "detach", queue)
    rig.cli("suspend", name, "--reason", "a look")
    rig.signal(name, "begin")
    has_event(rig, name, NO_CARRIER)
    rig.signal(name, "end")
    if closed := mend_refused_close(rig, name, name):
        return closed
    if rig.ended(name, PATIENCE) == "RUNNING":
        return f"{name} stays open after the resume"
    if rig.temporal("workflow", "signal", "-w", f"{name} child", "--name", "go", must=False).returncode:
        return "the detached child never started"
    return (status := rig.ended(f"{name} child", 40)) != "COMPLETED" and f"the detached child is {status}"


def suspended_service(rig, workers):
    """Activities with 4.8 MB of arguments wait at a suspended service, are refused once, and spawn no probe."""
    workers.start(rig.root("batch"), "batch", "Batch", 400_000)
    wait_for(
        lambda: sum(c["name"].startswith("Send") for c in carriers(rig, "batch")) == 12, PATIENCE, "no batch began"
    )
    rig.cli("suspend", "--service", "tickets", "--reason", "an incident")
    rig.save("effects.go", "")
    time.sleep(5)  # This is the suspension's length.
    refusals = sum(not e["paid"] for e in rig.effects() if e["workflow"] == "batch")
    rig.cli("resume", "--service", "tickets")
    status = rig.ended("batch", 90)
    probes = sum(c["name"].startswith("resumed") for c in carriers(rig, "batch"))
    wrong = status != "COMPLETED" or probes or refusals > 12
    return wrong and f"the batch is {status}, after {refusals} refusals and {probes} probes"


def verdict(findings):
    wrong = [finding for finding in findings if finding]
    return bool(wrong), "; ".join(wrong) or f"all {len(findings)} scenes ended rightly"


def endings(rig, workers):
    findings = [
        live_parent(rig, workers, "cancel", "COMPLETED"),
        live_parent(rig, workers, "aside", "FAILED"),
        revoked_parent(rig, workers, "cancel"),
        revoked_parent(rig, workers, "aside"),
        detached_child(rig, workers),
        suspended_service(rig, workers),
    ]
    rig.cli("key", "revoke", "temporal")
    return [*findings, live_parent(rig, workers, "return", "COMPLETED"), revoked_parent(rig, workers, "return")]
