# mark: fixed
"""A shared job must be worked once in the root that its parent and its carrier have been rebound to.

The unique jobs of `looper` and `sibling` are refused, and their team inserts the job. The team, `sibling` and the job are
rebound, the first root is revoked, and `sibling` asks again. With --control `sibling` asks first.
"""

from dbrig import CONTROL, run
from riverrig import Queue


def scene(rig):
    queue = Queue(rig)
    team, looper, sibling = queue.team("looper", "sibling")
    for agent in (sibling, looper) if CONTROL else (looper, sibling):
        job = queue.carrier(queue.insert_once(agent, "acme", team))
    queue.root("next")
    rig.cli("rebind", team["id"], sibling["id"], job, "--to-root", "next", "--to-epoch", "1")
    rig.cli("revoke", "run", "--reason", "it loops", "--yes")
    queue.insert_once(sibling, "acme", team)
    queue.work(0)
    return queue.verdict("acme")


run(scene)
