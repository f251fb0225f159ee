# mark: fixed
"""A unique job must be worked once in the root that its parent and its carrier have been rebound to.

An agent is rebound with its job, the first root is revoked, and the agent inserts a duplicate. The job's first carrier
is stopped, and the agent inserts the job once more. With --control that carrier is not stopped.
"""

from dbrig import CONTROL, run
from riverrig import Queue

from patience import PATIENCE


def scene(rig):
    queue = Queue(rig)
    agent = queue.spawn(queue.root("run"), "agent")
    queue.insert(agent["token"], "turn-1", "acme", UNIQUE="1")
    job = queue.pg.sql("SELECT metadata #>> '{rootfence_carrier,id}' FROM river_job")
    queue.root("next")
    rig.cli("rebind", agent["id"], job, "--to-root", "next", "--to-epoch", "1")
    rig.cli("revoke", "run", "--reason", "it loops", "--yes")
    queue.insert(agent["token"], "turn-2", "acme", UNIQUE="1")
    if not CONTROL:
        rig.cli("revoke", "--carrier", job, "--reason", "it is wrong", "--yes")
    again = queue.insert(agent["token"], "turn-3", "acme", UNIQUE="1")
    states = queue.work(PATIENCE)
    return queue.done() != ["acme"], f"the last insert gave {again}; jobs: {states}; invoices: {queue.done()}"


run(scene)
