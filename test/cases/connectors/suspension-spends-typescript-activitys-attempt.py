# mark: fixed
"""A suspension that voids a TypeScript activity's effect must spend no attempt. With --control there is none."""

import os

import rig as parts
from endingsrig import has_event, verdict

TS = """import * as wf from "@temporalio/workflow";
const { Charge } = wf.proxyActivities({ startToCloseTimeout: "1h", retry: { maximumAttempts: 1 } });

export async function Order() {
  await Charge();
}
"""

ACTIVITIES = """const { existsSync } = await import("node:fs");
const { NotDone } = await import("rootfence");
async function until(file) { while (!existsSync(EFFECTS + file)) await sleep(5); }
async function Charge() {
  const guard = new Client(URLS.split(","), { key: process.env.BILLING_KEY }).guard("billing");
  await guard.run({ token: activityToken(), key: activityKey("charge"), payload: "", voidable: true }, async () => {
    if (existsSync(EFFECTS + ".void")) return;
    writeFileSync(EFFECTS + ".acting", "");
    await until(".void");
    throw new NotDone("a resolver was there first");
  });
}
"""


def voided_effect(rig, workers):
    """An activity with one attempt, whose effect a suspension voids, runs again after the resume."""
    rig.env["SERVICE"] = "billing"
    if parts.CONTROL:
        rig.save("effects.void", "")
    workers.start(rig.cli("root", "create", "order", "--service", "billing").stdout.strip(), "order", "Order")
    rig.env["SERVICE"] = "tickets"
    if not parts.CONTROL:
        parts.wait_for(lambda: os.path.exists(rig.path("effects.acting")), 60, "the effect did not begin")
        rig.cli("suspend", "order", "--reason", "a look", "--wait", "2s", must=False)
        rig.save("effects.void", "")
        has_event(rig, "order", "ACTIVITY_TASK_FAILED")
        rig.cli("resume", "order")
    return (status := rig.ended("order", 40)) != "COMPLETED" and f"the order is {status}"


def body(rig):
    parts.TS_WORKER = (
        parts.TS_WORKER.replace("async function Pay", ACTIVITIES + "async function Pay")
        .replace("activities: { Pay }", "activities: { Charge }")
        .replace('["tickets"]', "[process.env.SERVICE]")
    )
    rig.cluster = lambda _: parts.Rig.cluster(rig, "tickets,billing")
    rig.temporal_server()
    rig.service = "tickets"
    key = rig.cli("key", "create", "billing", "--role", "service:billing").stdout.split()[-1]
    workers = rig.build_ts(TS)
    workers.work(NO_CACHE="1", NO_SWEEP="1", BILLING_KEY=key)
    return verdict([voided_effect(rig, workers)])


parts.main(body)
