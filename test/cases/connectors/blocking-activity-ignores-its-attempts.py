# mark: fixed
"""Nothing is suspended or revoked. A TypeScript activity with one attempt blocks its event loop for 13 s inside a guard's act,
so the service's resolver voids the attempt. The activity must fail once. With --control it fails without blocking."""

import rig as parts

TS = """import * as wf from "@temporalio/workflow";
const { Charge } = wf.proxyActivities({ startToCloseTimeout: "1h", retry: { maximumAttempts: 1 } });

export async function Order() {
  await Charge();
}
"""

ACTIVITIES = """const { execFileSync } = await import("node:child_process");
const { NotDone } = await import("rootfence");
async function Charge() {
  appendFileSync(EFFECTS, '"began"\\n');
  const guard = new Client(URLS.split(","), { key: process.env.BILLING_KEY }).guard("billing");
  const effect = { token: activityToken(), key: activityKey("charge"), payload: "", voidable: true, voidScope: "books" };
  await guard.run(effect, async () => {
    execFileSync("sleep", [process.env.BLOCK]);
    throw new NotDone("the books refused the entry");
  });
}
"""

RESOLVER = """import { Client } from "rootfence";
const guard = new Client(process.env.URLS.split(","), { key: process.env.BILLING_KEY }).guard("billing");
await guard.runResolver(async () => ({ outcome: "failed" }), new AbortController().signal, (scope) => scope === "books");
"""


def body(rig):
    parts.TS_WORKER = (
        parts.TS_WORKER.replace("async function Pay", ACTIVITIES + "async function Pay")
        .replace("activities: { Pay }", "activities: { Charge }")
        .replace('["tickets"]', '["billing"]')
    )
    rig.cluster = lambda _: parts.Rig.cluster(rig, "billing")
    rig.temporal_server()
    rig.env["BILLING_KEY"] = rig.cli("key", "create", "billing", "--role", "service:billing").stdout.split()[-1]
    workers = rig.build_ts(TS)
    rig.launch(["node", rig.save("ts/resolver.js", RESOLVER)])
    workers.work(BLOCK="0" if parts.CONTROL else "13")
    workers.start(rig.root("order"), "order", "Order")
    parts.wait_for(lambda: len(rig.effects()) >= 3 or rig.status("order") != "RUNNING", 90, "the order hangs")
    runs = len(rig.effects())
    return runs > 1, f"an activity with one attempt ran {runs} times, and its workflow is {rig.status('order')}"


parts.main(body)
