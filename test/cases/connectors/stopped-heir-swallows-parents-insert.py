# mark: fixed
"""A job that a live agent shares must be worked once, although the carrier of its earlier insert was stopped.

The unique jobs of three agents are refused, and their team inserts the job. `first` and the job's carrier are stopped, and
`live` asks again with the old key, which must not act, and with a new one. Then `third` is stopped.
With --control the carrier is not stopped, and the key is the same.
"""

from dbrig import CONTROL, run
from riverrig import Queue


def scene(rig):
    queue = Queue(rig)
    team, first, live, third = queue.team("first", "live", "third")
    for agent in (first, live, third):
        job = queue.carrier(queue.insert_once(agent, "acme", team))
    queue.stop(first["id"])
    if not CONTROL:
        queue.stop(job)
    twin = None if CONTROL else queue.insert_once(live, "acme", team)
    queue.insert_once(live, "acme", team, None if CONTROL else "invoice acme, again")
    queue.stop(third["id"])
    queue.work(0)
    return queue.verdict("acme", cancelled=twin)


run(scene)
