# mark: fixed
"""A TypeScript workflow that a handler has failed makes no more effects, and does not lose its detached child.

The main function awaits that start, and pays a second later. A close before the start is refused, so the mended handler awaits it
too, and fails the workflow as soon as it comes. With --control the main function does not pay.
"""

from endingsrig import TS_MEND, detached_child, verdict
from rig import CONTROL, main

TS = """import * as wf from "@temporalio/workflow";
const signal = (name) => new Promise((resolve) => wf.setHandler(wf.defineSignal(name), resolve));
const fail = async () => { throw wf.ApplicationFailure.nonRetryable("the end"); };

export const Child = () => signal("go");

export async function Parent() {
  await signal("begin");
  const start = wf.startChild(Child, { workflowId: "detached child", parentClosePolicy: "ABANDON" });
  wf.setHandler(wf.defineSignal("end"), () => mend(start).then(fail));
  await start;
  await wf.sleep("1s");
  if (!PAYS) return;
  const options = { startToCloseTimeout: "1m" };
  await Promise.all([wf.proxyActivities(options).Pay({ to: "a" }), wf.proxyLocalActivities(options).Pay({ to: "b" })]);
}
"""


def body(rig):
    rig.temporal_server()
    workers = rig.build_ts(TS.replace("PAYS", str(not CONTROL).lower()) + TS_MEND)
    workers.work(NO_CACHE="1")
    lost, status = detached_child(rig, workers), rig.status("detached")
    pays = rig.effects() or "'Pay'" in str(rig.history("detached"))
    return verdict([lost, status != "FAILED" and f"the parent is {status}", pays and "it paid after its close"])


main(body)
