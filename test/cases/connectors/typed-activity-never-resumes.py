# mark: fixed
"""A TypeScript activity must go on after a resume, also if it declares an output type with a transfer converter.

With --control that converter accepts `undefined`.
"""

import rig as parts
from endingsrig import has_event

TS = """import * as wf from "@temporalio/workflow";
const { Pay } = wf.proxyActivities({ startToCloseTimeout: "1m" });
export const Order = () => Pay({ to: "acme" });
"""

TYPE = """const transferTypeConverter = { toTransferType: (to) => to?.toUpperCase(), fromTransferType: String };
Pay.activityDefinitionOptions = { typeInfo: { outputType: { transferTypeConverter } } };
"""


def body(rig):
    declared = TYPE if parts.CONTROL else TYPE.replace("?.", ".")
    parts.TS_WORKER = parts.TS_WORKER.replace("async function Pay", declared + "async function Pay")
    rig.temporal_server()
    workers = rig.build_ts(TS)
    workers.start(rig.root("run"), "order", "Order")
    rig.cli("suspend", "run", "--reason", "a look")
    workers.work()
    has_event(rig, "order", "ACTIVITY_TASK_FAILED")
    rig.cli("resume", "run")
    status = rig.ended("order", 30)
    return status != "COMPLETED", f"30 s after the resume the order is {status}"


parts.main(body)
