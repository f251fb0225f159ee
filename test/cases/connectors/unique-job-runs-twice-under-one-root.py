# mark: fixed
"""A job must run once, if a rebound agent and its own new child both ask for it.

Their unique jobs are refused, and the agent inserts the job under its key. With --control nothing is rebound.
"""

from dbrig import CONTROL, run
from riverrig import Queue


def scene(rig):
    queue = Queue(rig)
    agent = queue.spawn(queue.root("run"), "agent")
    if not CONTROL:
        queue.root("next")
        rig.cli("rebind", agent["id"], "--to-root", "next", "--to-epoch", "1")
        rig.revoke("run")
    queue.insert_once(agent, "acme")
    queue.insert_once(queue.spawn(agent["token"], "helper"), "acme", agent)
    queue.work(0)
    return queue.verdict("acme")


run(scene)
