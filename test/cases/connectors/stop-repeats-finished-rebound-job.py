# mark: fixed
"""A job that has completed must stand for its parent's later inserts, in the root that both were rebound to.

Each unique job is refused. An agent is rebound with its job, the first root is revoked, and the job completes. Its carrier
is stopped, and the agent inserts the job again. With --control nothing is rebound, and the carrier is stopped all the same.
"""

from dbrig import CONTROL, Broken, run
from riverrig import Queue

from patience import PATIENCE


def scene(rig):
    queue = Queue(rig)
    agent = queue.spawn(queue.root("run"), "agent")
    job = queue.carrier(queue.insert_once(agent, "acme"))
    if not CONTROL:
        queue.root("next")
        rig.cli("rebind", agent["id"], job, "--to-root", "next", "--to-epoch", "1")
        rig.cli("revoke", "run", "--reason", "it loops", "--yes")
    if set(states := queue.work(PATIENCE)) != {"completed"}:
        raise Broken(f"the job is {states}")
    queue.stop(job)
    queue.insert_once(agent, "acme")
    return queue.verdict("acme")


run(scene)
