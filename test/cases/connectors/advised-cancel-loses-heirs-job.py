# mark: fixed
"""A job that a live agent shares must be worked once, although the agents that asked before and after it are stopped.

Each one's unique job is refused, and their team inserts it. `first` and `live` ask, and `first` is stopped. `third` asks,
and is stopped too. With --control `third` asks before the first stop.
"""

from dbrig import CONTROL, run
from riverrig import Queue


def scene(rig):
    queue = Queue(rig)
    team, first, live, third = queue.team("first", "live", "third")
    for agent in (first, live, third) if CONTROL else (first, live):
        queue.insert_once(agent, "acme", team)
    queue.stop(first["id"])
    if not CONTROL:
        queue.insert_once(third, "acme", team)
    queue.stop(third["id"])
    queue.work(0)
    return queue.verdict("acme")


run(scene)
