# mark: fixed
"""A shared job that was rebound with its parent must count for later inserts, also once it has completed.

The unique jobs of two agents are refused, and their team inserts the job. The team, the second agent and the job are
rebound. The job completes, and the second agent asks again. With --control it asks before the job is worked.
"""

from dbrig import CONTROL, Broken, run
from riverrig import Queue

from patience import PATIENCE


def scene(rig):
    queue = Queue(rig)
    team, first, second = queue.team("first", "second")
    queue.insert_once(first, "acme", team)
    job = queue.carrier(queue.insert_once(second, "acme", team))
    queue.root("next")
    rig.cli("rebind", team["id"], second["id"], job, "--to-root", "next", "--to-epoch", "1")
    if not CONTROL and set(states := queue.work(PATIENCE)) != {"completed"}:
        raise Broken(f"the jobs are {states}")
    queue.insert_once(second, "acme", team)
    if CONTROL:
        queue.work(0)
    return queue.verdict("acme")


run(scene)
