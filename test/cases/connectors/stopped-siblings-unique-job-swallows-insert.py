# mark: fixed
"""A live carrier's unique job must be worked, although a stopped sibling had inserted an equal one.

`looper` inserts the job and is stopped. Only then does `sibling` insert it, and a worker starts.
With --control the two have roots of their own. A refusal of the second insert counts as right.
"""

from dbrig import CONTROL, Broken, run
from riverrig import Queue


def scene(rig):
    queue = Queue(rig)
    root = queue.root("run")
    looper, sibling = queue.spawn(root, "looper"), queue.spawn(queue.root("other") if CONTROL else root, "sibling")
    queue.insert(looper["token"], "order-1", "acme", UNIQUE="1")
    rig.cli("revoke", "--carrier", looper["id"], "--reason", "it loops", "--yes")
    try:
        second = queue.insert(sibling["token"], "order-2", "acme", UNIQUE="1")
    except Broken as refusal:
        return False, f"the sibling's insert was refused: {refusal}"
    states = queue.work()
    return queue.done() != ["acme"], f"the sibling's insert gave {second}; jobs: {states}; invoices: {queue.done()}"


run(scene)
