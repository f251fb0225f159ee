# mark: fixed
"""A TypeScript activity must go on soon after its service's resume, also while another service stays suspended.

The resume comes just after the activity's second refusal. With --control the other service is resumed too.
"""

import rig as parts

TS = """import * as wf from "@temporalio/workflow";
const { Pay } = wf.proxyActivities({ startToCloseTimeout: "1m" });
export const Order = () => Pay({ to: "acme" });
"""


def body(rig):
    parts.TS_WORKER = parts.TS_WORKER.replace('["tickets"]', '["tickets", "mail", "billing"]')
    rig.cluster = lambda _: parts.Rig.cluster(rig, "tickets,mail,billing")
    rig.temporal_server()
    workers = rig.build_ts(TS)
    workers.work()
    root = rig.cli("root", "create", "run", "--service", "tickets", "--service", "mail", "--service", "billing")
    for service in "tickets", "mail":
        rig.cli("suspend", "--service", service, "--reason", "an incident")
    workers.start(root.stdout.strip(), "order", "Order")
    parts.wait_for(lambda: len(rig.effects()) == 2, 60, "no second refusal")
    for service in ["tickets"] + ["mail"] * parts.CONTROL:
        rig.cli("resume", "--service", service)
    status = rig.ended("order", 45)
    return status != "COMPLETED", f"45 s after the resume the order is {status}, after {len(rig.effects())} calls"


parts.main(body)
