# mark: fixed
"""A suspension must not lose a detached child, also if a TypeScript workflow closes from a signal handler.

With --control the main function closes it.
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
  const close = () => mend(start).then(fail);
  if (IN_MAIN) await signal("end").then(close);
  wf.setHandler(wf.defineSignal("end"), close);
  await wf.condition(() => false);
}
"""


def body(rig):
    rig.temporal_server()
    workers = rig.build_ts(TS.replace("IN_MAIN", str(CONTROL).lower()) + TS_MEND)
    workers.work()
    return verdict([detached_child(rig, workers)])


main(body)
