# mark: fixed
"""A revoked TypeScript workflow must not end its rebound child, also if it has a signal handler under way.

The parent's handler waits for a timer when the root is revoked, so the sweeper's cancellation is thrown from there.
With --late the signal comes after the revoke, no sweeper runs, and the handler's activity fails with REVOKED.
With --control the same code runs in the workflow's main function.
"""

import sys
import time

from rig import CONTROL, main, wait_for

LATE = "--late" in sys.argv
TS = """import * as wf from "@temporalio/workflow";
const { Pay } = wf.proxyActivities({ startToCloseTimeout: "1m" });

export async function Child() {
  let go = false;
  wf.setHandler(wf.defineSignal("go"), () => { go = true; });
  await Pay({ to: "first" });
  await wf.condition(() => go);
  await Pay({ to: "second" });
}

async function remind() {
  await Pay({ to: "reminder" });
  await wf.sleep("1h");
}

export async function Parent(inHandler) {
  let asked = false;
  wf.setHandler(wf.defineSignal("remind"), inHandler ? remind : () => { asked = true; });
  const child = await wf.startChild(Child, { workflowId: "child" });
  await wf.condition(() => asked);
  await remind();
  await child.result();
}
"""


def body(rig):
    rig.temporal_server()
    workers = rig.build_ts(TS)
    workers.work(**({"NO_SWEEP": "1"} if LATE else {}))
    rig.root("next")
    workers.start(rig.root("run"), "parent", "Parent", not CONTROL)
    wait_for(rig.effects, 40, "the child did not begin")
    if not LATE:
        rig.signal("parent", "remind")
        wait_for(lambda: len(rig.effects()) == 2, 20, "the parent did not act")
    rig.rebind("run/1/2", "next")
    rig.revoke("run")
    if LATE:
        rig.signal("parent", "remind")
    parent = rig.ended("parent", 12)
    time.sleep(2)
    if rig.status("child") == "RUNNING":
        rig.signal("child", "go")
    status = rig.ended("child", 20)
    bucket = "rebound" if rig.certificate("run")["counts"]["rebound"] else "otherwise"
    paid = [e["to"] for e in rig.effects() if e["paid"] and e["workflow"] == "child"]
    return status != "COMPLETED", f"the parent was {parent}; the child, certified {bucket}, is {status} and paid {paid}"


main(body)
