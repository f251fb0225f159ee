# mark: fixed
"""A suspension must only delay a detached child, also if a TypeScript workflow closes from a signal handler.

With --control the main function closes it.
"""

from endingsrig import detached_child, verdict
from rig import CONTROL, main

TS = """import * as wf from "@temporalio/workflow";
const signal = (name) => new Promise((resolve) => wf.setHandler(wf.defineSignal(name), resolve));
const fail = async () => { throw wf.ApplicationFailure.nonRetryable("the end"); };

export const Child = () => signal("go");

export async function Parent() {
  await signal("begin");
  void wf.startChild(Child, { workflowId: "detached child", parentClosePolicy: "ABANDON" });
  if (IN_MAIN) await signal("end").then(fail);
  wf.setHandler(wf.defineSignal("end"), fail);
  await wf.condition(() => false);
}
"""


def body(rig):
    rig.temporal_server()
    workers = rig.build_ts(TS.replace("IN_MAIN", str(CONTROL).lower()))
    workers.work()
    return verdict([detached_child(rig, workers)])


main(body)
