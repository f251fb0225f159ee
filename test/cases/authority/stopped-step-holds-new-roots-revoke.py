# mark: fixed
"""A workflow is rebound, and its next step has a call open when an operator stops that step. The workflow is then
rebound to a new root, which is revoked. The step never had that root. --control settles the call first."""

from corerig import CONTROL, Cluster, main, need


def scene():
    with Cluster() as c:
        workflow = c.spawn(c.root("first"), "workflow")
        c.root("second"), c.root("new")
        need(c.rebind(workflow, "second")[0] is None, "the first rebind failed")
        step = c.spawn(workflow, "pay", "step")
        permit = c.admit(step)[1]["permit"]
        if CONTROL:
            need(c.settle(permit)[0] is None, "Settle failed")
        need(c.stop(step, wait_ms=8000 if CONTROL else 500)[0] == (None if CONTROL else "PENDING"), "the stop failed")
        why, moved = c.rebind(workflow, "new")
        need(why is None, "the second rebind failed")
        roots = [
            r["stop"]["root"] for r in c.must("RevokeCarrier", {"carrier": step["id"], "dryRun": True})["revocations"]
        ]
        need("new" not in roots, "the stopped step has followed")
        left = moved.get("stepsLeftBehind", [])
        why, answer = c.revoke("new")
        return step["id"] not in left or why is not None, (
            f"the step has the roots {roots}, the rebind names {left} as left behind, "
            f"and the revoke of the new root gets {why or 'its acknowledgement'} {answer.get('message', '')}"
        )


main(scene)
