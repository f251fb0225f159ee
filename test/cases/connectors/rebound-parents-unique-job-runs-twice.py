# mark: fixed
"""One agent's job must be worked once, also if the agent and the job have moved to another root.

Each unique job is refused. The agent inserts the job under its key, both are rebound, the first root is revoked, and the
agent inserts it again. With --control nothing is rebound or revoked.
"""

from dbrig import CONTROL, run
from riverrig import Queue


def scene(rig):
    queue = Queue(rig)
    agent = queue.spawn(queue.root("run"), "agent")
    job = queue.carrier(queue.insert_once(agent, "acme"))
    if not CONTROL:
        queue.root("next")
        rig.cli("rebind", agent["id"], job, "--to-root", "next", "--to-epoch", "1")
        rig.cli("revoke", "run", "--reason", "it has moved", "--yes")
    queue.insert_once(agent, "acme")
    queue.work(0)
    return queue.verdict("acme")


run(scene)
