# mark: fixed
"""A task waits for a confirmation, and its carrier is rebound. The agent then finishes without answering.
The revoke of the first root must come to its end. With --control the carrier is not rebound.
With --suspended the agent is willing to decline, but its new root is suspended."""

import sys

from rig import CONTROL, main
from taskrig import authority, start


def body(rig):
    agent_of = start(rig, at_url=True)
    carrier = rig.spawn(rig.root("run"), "a")
    agent = agent_of(carrier["token"])
    task = agent.call("confirm", "k")["result"]["taskId"]
    rig.root("next")
    if not CONTROL:
        rig.rebind(carrier["id"], "next")
    if "--suspended" in sys.argv:
        rig.cli("suspend", "next", "--reason", "a look")
        rig.revoke("run", "2s")
        agent.ask("tasks/update", taskId=task, inputResponses={"q": {"action": "decline"}})
    else:
        authority(rig, "FinishCarrier", token=carrier["token"])
    return not rig.revoke("run", "20s"), rig.said[-450:]


main(body)
