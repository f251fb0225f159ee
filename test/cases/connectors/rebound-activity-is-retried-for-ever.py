# mark: fixed
"""A TypeScript activity with one attempt must fail once, also if its workflow was rebound while it ran.

Its upstream always says NotDone, and the workflow then pays another way. With --control nothing is rebound.
With --service nothing is rebound either, and a service that the activity does not call is suspended.
"""

import os
import sys

import rig as parts

TS = """import * as wf from "@temporalio/workflow";
const { Charge } = wf.proxyActivities({ startToCloseTimeout: "1m", scheduleToCloseTimeout: "1m", retry: { maximumAttempts: 1 } });
export const Order = () => Charge().catch(() => "by invoice");
"""

ACTIVITIES = """const { existsSync } = await import("node:fs");
const { NotDone } = await import("rootfence");
const guard = new Client(URLS.split(","), { key: process.env.BILLING_KEY }).guard("billing");
async function Charge() {
  writeFileSync(EFFECTS + ".began", "");
  while (!existsSync(EFFECTS + ".go")) await sleep(5);
  await guard.run({ token: activityToken(), key: activityKey("charge"), payload: "" }, async () => {
    appendFileSync(EFFECTS, "{}\\n");
    throw new NotDone("the card is declined");
  });
}
"""


def body(rig):
    parts.TS_WORKER = (
        parts.TS_WORKER.replace("async function Pay", ACTIVITIES + "async function Pay")
        .replace("activities: { Pay }", "activities: { Charge }")
        .replace('["tickets"]', '["tickets", "billing"]')
    )
    rig.cluster = lambda _: parts.Rig.cluster(rig, "tickets,billing")
    rig.temporal_server()
    key = rig.cli("key", "create", "billing", "--role", "service:billing").stdout.split()[-1]
    workers = rig.build_ts(TS)
    workers.work(BILLING_KEY=key)
    both = "--service", "tickets", "--service", "billing"
    workers.start(rig.cli("root", "create", "run", *both).stdout.strip(), "order", "Order")
    parts.wait_for(lambda: os.path.exists(rig.path("effects.began")), 60, "the activity did not begin")
    if "--service" in sys.argv:
        rig.cli("suspend", "--service", "tickets", "--reason", "an incident")
    elif not parts.CONTROL:
        rig.cli("root", "create", "next", *both)
        rig.rebind("run/1/1", "next")
        rig.revoke("run")
    rig.save("effects.go", "")
    status = rig.ended("order", 25)
    calls = len(rig.effects())
    return status != "COMPLETED" or calls != 1, f"the order is {status}, after {calls} calls of the upstream"


parts.main(body)
