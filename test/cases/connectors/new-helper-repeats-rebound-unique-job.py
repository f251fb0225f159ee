# mark: fixed
"""A job must be worked once in the root that it has been rebound to, whoever asks for it there.

Each unique job is refused, and the agent inserts the job under its key. The agent and the job are rebound, and a helper
that is born afterwards asks again. With --control the agent does.
"""

from dbrig import CONTROL, run
from riverrig import Queue


def scene(rig):
    queue = Queue(rig)
    agent = queue.spawn(queue.root("run"), "agent")
    job = queue.carrier(queue.insert_once(agent, "acme"))
    queue.root("next")
    rig.cli("rebind", agent["id"], job, "--to-root", "next", "--to-epoch", "1")
    queue.insert_once(agent if CONTROL else queue.spawn(agent["token"], "helper"), "acme", agent)
    queue.work(0)
    return queue.verdict("acme")


run(scene)
