# mark: open
"""A duplicate that was rebound with its parent must count for that parent's inserts, also once the job has completed.

Two agents insert a unique job, and the second is rebound with its duplicate. The job completes, and the second agent
inserts it again. With --control that insert comes before the job is worked.
"""

from dbrig import CONTROL, Broken, run
from riverrig import Queue

from patience import PATIENCE


def scene(rig):
    queue = Queue(rig)
    root = queue.root("run")
    first, second = queue.spawn(root, "first"), queue.spawn(root, "second")
    queue.insert(first["token"], "turn-1", "acme", UNIQUE="1")
    queue.insert(second["token"], "turn-1", "acme", UNIQUE="1")
    duplicate = queue.pg.sql("SELECT metadata #>> '{rootfence_heirs,0,id}' FROM river_job")
    queue.root("next")
    rig.cli("rebind", second["id"], duplicate, "--to-root", "next", "--to-epoch", "1")
    if not CONTROL and (states := queue.work(PATIENCE)) != ["completed"]:
        raise Broken(f"the job is {states}")
    again = queue.insert(second["token"], "turn-2", "acme", UNIQUE="1")
    states = queue.work(PATIENCE) if CONTROL else queue.drain(PATIENCE)
    return queue.done() != ["acme"], f"the last insert gave {again}; jobs: {states}; invoices: {queue.done()}"


run(scene)
