# mark: fixed
"""A unique job must be worked once in the root that its parent and its carrier have been rebound to.

`sibling` inserts a duplicate of `looper`'s job. It is rebound with that insert's carrier, the first root is revoked,
and it inserts the job again. With --control `sibling` inserts first.
"""

from dbrig import CONTROL, run
from riverrig import Queue


def scene(rig):
    queue = Queue(rig)
    root = queue.root("run")
    looper, sibling = queue.spawn(root, "looper"), queue.spawn(root, "sibling")
    for agent in (sibling, looper) if CONTROL else (looper, sibling):
        queue.insert(agent["token"], agent["id"], "acme", UNIQUE="1")
    _, listed = rig.authority("ListCarriers", {"root": "run", "epoch": 1})
    (job,) = [c["id"] for c in listed["carriers"] if c["name"].startswith(sibling["id"] + "#")]
    queue.root("next")
    rig.cli("rebind", sibling["id"], job, "--to-root", "next", "--to-epoch", "1")
    rig.cli("revoke", "run", "--reason", "it loops", "--yes")
    again = queue.insert(sibling["token"], "turn-2", "acme", UNIQUE="1")
    states = queue.work()
    return queue.done() != ["acme"], f"the last insert gave {again}; jobs: {states}; invoices: {queue.done()}"


run(scene)
