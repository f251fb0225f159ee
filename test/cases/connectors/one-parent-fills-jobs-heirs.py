# mark: by-hand
"""A job that a live agent shares must be worked, however often a sibling has had an equal job stopped.

Each unique job is refused. The team inserts the job for `first`. `looper` inserts its own 200 times, and each one's
carrier is stopped. `live` asks, `first` is stopped, and a worker starts. With --control `looper` does so 199 times.
"""

from dbrig import CONTROL, Broken, run
from riverrig import Queue


def scene(rig):
    queue = Queue(rig)
    team, first, looper, live = queue.team("first", "looper", "live")
    queue.insert_once(first, "acme", team)
    for turn in range(199 if CONTROL else 200):
        job = queue.carrier(queue.insert_once(looper, "acme", key=f"turn-{turn}"))
        reason, reply = rig.authority("RevokeCarrier", {"carrier": job, "reason": "it is wrong", "waitMs": 1})
        if reason not in (None, "PENDING"):
            raise Broken(f"RevokeCarrier: {reply}")
    queue.insert_once(live, "acme", team)
    queue.stop(first["id"])
    queue.work(0)
    return queue.verdict("acme")


run(scene)
