# mark: fixed
"""A suspension must come to its end, although a task asks for input that its agent is willing to give.

The agent tries to answer, and to cancel, for 30 s of the suspension. With --control it answers just before.
With --service the service is suspended in place of the root.
"""

import sys
import time

import taskrig
from rig import CONTROL, main

YES = {"q": {"action": "accept", "content": {}}}


def body(rig):
    agent = taskrig.start(rig, at_url=True)(rig.spawn(rig.root("run"), "a")["token"])
    task = agent.call("confirm", "k1")["result"]["taskId"]
    if CONTROL:
        agent.ask("tasks/update", taskId=task, inputResponses=YES)
    whom = ["--service", "tools"] if "--service" in sys.argv else ["run"]
    command = rig.launch([rig.program, "suspend", *whom, "--reason", "a check", "--wait", "30s"])
    refusals = set()
    time.sleep(2)
    while command.poll() is None:
        for method, more in (("tasks/update", {"inputResponses": YES}), ("tasks/cancel", {})):
            error = agent.ask(method, taskId=task, **more).get("error", {})
            refusals.add(f"{method}: {error.get('data', {}).get('rootfence/reason')}")
        time.sleep(1)
    left = [p["operation"] for p in taskrig.permits(rig)]
    return (
        command.returncode == 3,
        f"suspend exited {command.returncode}; open: {left}; the agent got {sorted(refusals)}",
    )


main(body)
