# mark: fixed
"""A live carrier's unique job must be worked, although a sibling that had inserted an equal one is then stopped.

`looper` and `sibling` insert the job, and only then is `looper` stopped. With --control `sibling` inserts first.
"""

from dbrig import CONTROL, run
from riverrig import Queue


def scene(rig):
    queue = Queue(rig)
    root = queue.root("run")
    looper, sibling = queue.spawn(root, "looper"), queue.spawn(root, "sibling")
    for agent in (sibling, looper) if CONTROL else (looper, sibling):
        queue.insert(agent["token"], "order", "acme", UNIQUE="1")
    rig.cli("revoke", "--carrier", looper["id"], "--reason", "it loops", "--yes")
    states = queue.work()
    return queue.done() != ["acme"], f"jobs: {states}; invoices: {queue.done()}"


run(scene)
