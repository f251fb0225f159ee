# mark: open
"""A unique job that has completed must stand for its parent's later inserts, in the root that both were rebound to.

An agent is rebound with its job, the first root is revoked, and the job completes. Its carrier is stopped, and the agent
inserts the job again. With --control nothing is rebound, and the carrier is stopped all the same.
"""

from dbrig import CONTROL, Broken, run
from riverrig import Queue

from patience import PATIENCE


def scene(rig):
    queue = Queue(rig)
    agent = queue.spawn(queue.root("run"), "agent")
    queue.insert(agent["token"], "turn-1", "acme", UNIQUE="1")
    job = queue.pg.sql("SELECT metadata #>> '{rootfence_carrier,id}' FROM river_job")
    if not CONTROL:
        queue.root("next")
        rig.cli("rebind", agent["id"], job, "--to-root", "next", "--to-epoch", "1")
        rig.cli("revoke", "run", "--reason", "it loops", "--yes")
    if (states := queue.work(PATIENCE)) != ["completed"]:
        raise Broken(f"the job is {states}")
    rig.cli("revoke", "--carrier", job, "--reason", "it has done enough", "--yes")
    again = queue.insert(agent["token"], "turn-2", "acme", UNIQUE="1")
    states = queue.drain(PATIENCE)
    return queue.done() != ["acme"], f"the last insert gave {again}; jobs: {states}; invoices: {queue.done()}"


run(scene)
