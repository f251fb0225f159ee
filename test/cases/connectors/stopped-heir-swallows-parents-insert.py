# mark: fixed
"""A live agent's duplicate of a unique job must be worked, although its earlier duplicate was stopped.

Three agents insert the job. The job's carrier and the duplicate of `live` are stopped, and `live` inserts it again with
another key. Then `third` is stopped. With --control the earlier duplicate of `live` is not stopped.
"""

from dbrig import CONTROL, run
from riverrig import Queue


def scene(rig):
    queue = Queue(rig)
    root = queue.root("run")
    first, live, third = (queue.spawn(root, name) for name in ("first", "live", "third"))

    def stop(carrier):
        rig.cli("revoke", "--carrier", carrier, "--reason", "it is wrong", "--yes")

    for agent in (first, live, third):
        queue.insert(agent["token"], "order", "acme", UNIQUE="1")
    stop(first["id"])
    if not CONTROL:
        stop(queue.pg.sql("SELECT metadata #>> '{rootfence_heirs,0,id}' FROM river_job"))
    queue.insert(live["token"], "order-2", "acme", UNIQUE="1")
    stop(third["id"])
    states = queue.work()
    return queue.done() != ["acme"], f"jobs: {states}; invoices: {queue.done()}"


run(scene)
