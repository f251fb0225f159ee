# mark: fixed
"""A live agent's job must be worked, although a stopped sibling had inserted an equal one.

Each unique job is refused. `looper` inserts the job as its own, and is stopped. Only then does `sibling` insert it, with the
same key, and a worker starts. With --control the two have roots of their own.
"""

from dbrig import CONTROL, run
from riverrig import Queue


def scene(rig):
    queue = Queue(rig)
    root = queue.root("run")
    looper, sibling = queue.spawn(root, "looper"), queue.spawn(queue.root("other") if CONTROL else root, "sibling")
    queue.insert_once(looper, "acme")
    queue.stop(looper["id"])
    queue.insert_once(sibling, "acme")
    queue.work(0)
    return queue.verdict("acme")


run(scene)
