# mark: fixed
"""A job that a live agent shares must be worked once, although a sibling that had asked for it is then stopped.

The unique jobs of `looper` and `sibling` are refused, and their team inserts the job. Only then is `looper` stopped.
With --control `sibling` asks first.
"""

from dbrig import CONTROL, run
from riverrig import Queue


def scene(rig):
    queue = Queue(rig)
    team, looper, sibling = queue.team("looper", "sibling")
    for agent in (sibling, looper) if CONTROL else (looper, sibling):
        queue.insert_once(agent, "acme", team)
    queue.stop(looper["id"])
    queue.work(0)
    return queue.verdict("acme")


run(scene)
