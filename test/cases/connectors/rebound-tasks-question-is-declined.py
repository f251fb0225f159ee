# mark: fixed
"""The revoke of a carrier's former root must not answer "cancel" in the name of that carrier, which lives on.

A task waits for a confirmation. Its carrier is rebound, the first root is revoked, and the agent then accepts.
With --control the root is not revoked. With --stdio the server is the gateway's own process.
"""

import sys
import time

import taskrig
from rig import CONTROL, main


def body(rig):
    make = taskrig.start(rig, at_url="--stdio" not in sys.argv)
    carrier = rig.spawn(rig.root("run"), "a")
    agent = make(carrier["token"])
    task = agent.call("confirm", "k1")["result"]["taskId"]
    rig.root("next")
    rig.rebind(carrier["id"], "next")
    if not CONTROL:
        rig.revoke("run", "10s")
    time.sleep(1)
    update = agent.ask("tasks/update", taskId=task, inputResponses={"q": {"action": "accept", "content": {}}})
    end = agent.ask("tasks/get", taskId=task)
    heard = [e["answered"] for e in rig.effects() if "answered" in e]
    outcome = update.get("result", {}).get("_meta", {}).get("rootfence/outcome", update.get("error"))
    result = end.get("result", {}).get("result", end.get("error"))
    return heard != ["accept"], f"the agent accepted and was told {outcome}; the server heard {heard}; result: {result}"


main(body)
