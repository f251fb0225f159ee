# mark: fixed
"""A job must be worked once in the root that its parent and its carrier have been rebound to.

Each unique job is refused. An agent is rebound with its job, the first root is revoked, and the agent inserts a twin.
The job's carrier is stopped, and the agent inserts it with a new key, as the guide says, and once more with the old one.
With --control that carrier is not stopped, so no new key is needed.
"""

from dbrig import CONTROL, run
from riverrig import Queue


def scene(rig):
    queue = Queue(rig)
    agent = queue.spawn(queue.root("run"), "agent")
    job = queue.carrier(queue.insert_once(agent, "acme"))
    queue.root("next")
    rig.cli("rebind", agent["id"], job, "--to-root", "next", "--to-epoch", "1")
    rig.cli("revoke", "run", "--reason", "it loops", "--yes")
    queue.insert_once(agent, "acme")
    if not CONTROL:
        queue.stop(job)
        queue.insert_once(agent, "acme", key="invoice acme, again")
    twin = queue.insert_once(agent, "acme")
    queue.work(0)
    return queue.verdict("acme", cancelled=None if CONTROL else twin)


run(scene)
