# mark: fixed
"""A rebound agent's unique job must not be swallowed by a job that ends with its former root.

The agent inserts a unique job and is rebound without it. It inserts the job again, and the former root is revoked.
With --late the revoke comes before the second insert: try that on a cluster of 0.6.0. With --control no job is unique.
"""

import sys

from dbrig import CONTROL, Broken, run
from riverrig import Queue


def scene(rig):
    queue, unique = Queue(rig), "" if CONTROL else "1"
    agent = queue.spawn(queue.root("run"), "agent")
    queue.insert(agent["token"], "turn-1", "acme", UNIQUE=unique)
    queue.root("next")
    rig.cli("rebind", agent["id"], "--to-root", "next", "--to-epoch", "1")
    if "--late" in sys.argv:
        rig.revoke("run")
    try:
        second = queue.insert(agent["token"], "turn-2", "acme", UNIQUE=unique)
    except Broken as refusal:
        if "cancel that job" not in str(refusal):
            raise
        return False, f"the agent was told: {refusal}"
    rig.revoke("run")
    states = queue.work()
    return queue.done() != ["acme"], f"the second insert gave {second}; jobs: {states}; invoices: {queue.done()}"


run(scene)
