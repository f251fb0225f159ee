# mark: fixed
"""One agent's unique job must be worked once, also if the agent and the job have moved to another root.

The agent inserts the job, both are rebound, the first root is revoked, and the agent inserts it again with a new key.
With --control nothing is rebound or revoked.
"""

from dbrig import CONTROL, run
from riverrig import Queue


def scene(rig):
    queue = Queue(rig)
    agent = queue.spawn(queue.root("run"), "agent")
    queue.insert(agent["token"], "turn-1", "acme", UNIQUE="1")
    if not CONTROL:
        job = queue.pg.sql("SELECT metadata #>> '{rootfence_carrier,id}' FROM river_job")
        queue.root("next")
        rig.cli("rebind", agent["id"], job, "--to-root", "next", "--to-epoch", "1")
        rig.cli("revoke", "run", "--reason", "it has moved", "--yes")
    second = queue.insert(agent["token"], "turn-2", "acme", UNIQUE="1")
    states = queue.work()
    return queue.done() != ["acme"], f"the second insert gave {second}; jobs: {states}; invoices: {queue.done()}"


run(scene)
