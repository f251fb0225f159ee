# mark: open
"""A duplicate that may not run a unique job must not keep it from a later one that may.

Three agents insert the job, and the second one's scope forbids its kind. The first is stopped, and a worker starts.
With --control the second one's scope allows the kind.
"""

from dbrig import CONTROL, run
from riverrig import Queue

from patience import PATIENCE


def scene(rig):
    queue = Queue(rig)
    root = queue.root("run")
    first, third = queue.spawn(root, "first"), queue.spawn(root, "third")
    scope = "tool:invoice" if CONTROL else "tool:read_*"
    second = rig.cli("spawn", "second", "--service", "invoices", "--token", root, "--allow", scope)
    for token in first["token"], second, third["token"]:
        queue.insert(token, "order", "acme", UNIQUE="1", ATTEMPTS="2")
    rig.cli("revoke", "--carrier", first["id"], "--reason", "it loops", "--yes")
    states = queue.work(PATIENCE)
    error = queue.pg.sql("SELECT errors[1] ->> 'error' FROM river_job")
    return queue.done() != ["acme"], f"the job is {states}, and wrote {queue.done()}; {error[:100]}"


run(scene)
