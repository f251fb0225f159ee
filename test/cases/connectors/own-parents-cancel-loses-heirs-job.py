# mark: fixed
"""A shared job whose carrier was stopped must be worked once under a new key, although the agent that asks is stopped.

The unique jobs of `first` and `live` are refused, and their team inserts the job. Its carrier is stopped, so a twin with
the old key must not act. Both ask again with a new key, and `first` is stopped. With --control `first` does not ask again.
"""

from dbrig import CONTROL, run
from riverrig import Queue


def scene(rig):
    queue = Queue(rig)
    team, first, live = queue.team("first", "live")
    for agent in (first, live):
        job = queue.carrier(queue.insert_once(agent, "acme", team))
    queue.stop(job)
    twin = queue.insert_once(live, "acme", team)
    for agent in (live,) if CONTROL else (live, first):
        queue.insert_once(agent, "acme", team, "invoice acme, again")
    queue.stop(first["id"])
    queue.work(0)
    return queue.verdict("acme", cancelled=twin)


run(scene)
