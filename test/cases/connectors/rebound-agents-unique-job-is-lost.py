# mark: fixed
"""A rebound agent's job must not be swallowed by a job that ends with its former root.

Each unique job is refused. The agent inserts the job under its key, and is rebound without it. As the guide says, it
inserts the job again with a new key, and the former root is revoked. A twin with the old key must not act.
With --control that revoke comes first.
"""

from dbrig import CONTROL, run
from riverrig import Queue


def scene(rig):
    queue = Queue(rig)
    agent = queue.spawn(queue.root("run"), "agent")
    queue.insert_once(agent, "acme")
    queue.root("next")
    rig.cli("rebind", agent["id"], "--to-root", "next", "--to-epoch", "1")
    if CONTROL:
        rig.revoke("run")
    twin = queue.insert_once(agent, "acme")
    queue.insert_once(agent, "acme", key="invoice acme, again")
    rig.revoke("run")
    queue.work(0)
    return queue.verdict("acme", cancelled=twin)


run(scene)
