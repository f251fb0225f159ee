# mark: fixed
"""A task's permit must end with the task, even if the gateway withheld the answer that announced it.

The authority's nodes are paused for 20 s while a call is under way at a server's URL. With --control they are not.
"""

import os
import signal
import threading
import time

import taskrig
from rig import CONTROL, main, wait_for


def body(rig):
    agent = taskrig.start(rig, at_url=True)(rig.spawn(rig.root("run"), "a")["token"])
    agent.call("count")
    answers = []
    call = threading.Thread(target=lambda: answers.append(agent.call("work", "k1", {"delay": 2})), daemon=True)
    call.start()
    wait_for(lambda: any(e.get("called") == "work" for e in rig.effects()), 20, "the call did not arrive")
    pids = [] if CONTROL else [n["pid"] for n in rig.info["nodes"] if n["role"] == "authority"]
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(20 if pids else 0)
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
    call.join(40)
    wait_for(lambda: any(e.get("did") == "work" for e in rig.effects()), 20, "the task did not end")
    time.sleep(3)
    ended = rig.revoke("run", "30s")
    told = answers[0]["result"].get("_meta", {}).get("rootfence/reason", "a task")
    left = [p["operation"] for p in taskrig.permits(rig)]
    return not ended, f"the agent got {told}; the task has ended; acknowledged in 30 s: {ended}; open permits: {left}"


main(body)
