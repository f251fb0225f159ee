# mark: open
"""A unique job must be worked once in the root that it has been rebound to, whoever inserts it there.

An agent and its job are rebound, and a helper that is born afterwards inserts it again. With --control the agent does.
"""

from dbrig import CONTROL, run
from riverrig import Queue


def scene(rig):
    queue = Queue(rig)
    agent = queue.spawn(queue.root("run"), "agent")
    queue.insert(agent["token"], "turn-1", "acme", UNIQUE="1")
    job = queue.pg.sql("SELECT metadata #>> '{rootfence_carrier,id}' FROM river_job")
    queue.root("next")
    rig.cli("rebind", agent["id"], job, "--to-root", "next", "--to-epoch", "1")
    parent = agent if CONTROL else queue.spawn(agent["token"], "helper")
    second = queue.insert(parent["token"], "turn-2", "acme", UNIQUE="1")
    return not second["duplicate"], f"the second insert gave {second}"


run(scene)
