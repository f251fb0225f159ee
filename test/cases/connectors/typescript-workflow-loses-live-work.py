# mark: fixed
"""However a TypeScript workflow ends or waits, it loses no live work. The scenes are those of endingsrig.

The worker has no cache, so it replays the history for every task.
"""

import rig as parts
from endingsrig import TS_MEND, endings, verdict

TS = """import * as wf from "@temporalio/workflow";
const { Pay, Read, Send } = wf.proxyActivities({ startToCloseTimeout: "1h", retry: { maximumAttempts: 1 } });
const signal = (name) => new Promise((resolve) => wf.setHandler(wf.defineSignal(name), resolve));

export async function Child() {
  await signal("go");
  await Pay({ to: "acme" });
}

export async function Parent(how) {
  const workflowId = `${wf.workflowInfo().workflowId} child`;
  if (how === "detach") await signal("begin");
  const start = wf.startChild(Child, { workflowId, parentClosePolicy: how === "detach" ? "ABANDON" : "TERMINATE" });
  if (how === "aside") {
    wf.setHandler(wf.defineSignal("end"), async () => { throw wf.ApplicationFailure.nonRetryable("aside"); });
    await wf.condition(() => false);
  }
  await signal("end");
  await mend(start);
  if (how === "cancel") await wf.getExternalWorkflowHandle(workflowId).cancel();
}

export async function Batch(size) {
  const sends = [];
  while (sends.length < 12) {
    await Read();
    sends.push(Send("x".repeat(size)));
  }
  await Promise.all(sends);
}
"""

ACTIVITIES = """const { existsSync } = await import("node:fs");
async function until(file) { while (!existsSync(EFFECTS + file)) await sleep(5); }
async function Read() {}
async function Send() { await until(".go"); await Pay({ to: "acme" }); }
"""


def body(rig):
    parts.TS_WORKER = parts.TS_WORKER.replace("async function Pay", ACTIVITIES + "async function Pay").replace(
        "activities: { Pay }", "activities: { Pay, Read, Send }"
    )
    rig.temporal_server()
    rig.service = "tickets"
    workers = rig.build_ts(TS + TS_MEND)
    workers.work(NO_CACHE="1", NO_SWEEP="1")
    return verdict(endings(rig, workers))


parts.main(body)
