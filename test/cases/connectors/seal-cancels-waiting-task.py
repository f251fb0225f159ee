# mark: fixed
"""A sub-agent starts an MCP task that waits for a confirmation, hands its id to its parent, and finishes. The root is
live and nearly full, so the sub-agent is sealed. The parent's "accept" must reach the task. With --control the root has room."""

import time

from rig import CONTROL, main
from taskrig import authority, start


def body(rig):
    agent_of = start(rig, at_url=True)
    root = rig.root("run")
    parent = rig.spawn(root, "parent")["token"]
    child = rig.spawn(parent, "child")["token"]
    task = agent_of(child).call("confirm", "k")["result"]["taskId"]
    authority(rig, "FinishCarrier", token=child)
    for batch in range(1 if CONTROL else 10):
        specs = [{"name": f"job {batch} {n}", "kind": "job", "services": ["tools"]} for n in range(996)]
        jobs = authority(rig, "Spawn", token=root, carriers=specs)["carriers"]
    for job in jobs[:200]:
        authority(rig, "FinishCarrier", token=job["token"])
    time.sleep(5)
    got = agent_of(parent).ask("tasks/update", taskId=task, inputResponses={"q": {"action": "accept", "content": {}}})
    answers = [e["answered"] for e in rig.effects() if "answered" in e]
    return answers != ["accept"], f"nothing was revoked or stopped; the task got {answers}, and the parent {got}"


main(body)
