# mark: fixed
"""A unique job must run once, if a rebound agent and its own new child both insert it. With --control nothing is rebound."""

from dbrig import CONTROL, run
from riverrig import Queue


def scene(rig):
    queue = Queue(rig)
    agent = queue.spawn(queue.root("run"), "agent")
    if not CONTROL:
        queue.root("next")
        rig.cli("rebind", agent["id"], "--to-root", "next", "--to-epoch", "1")
        rig.revoke("run")
    queue.insert(agent["token"], "turn-1", "acme", UNIQUE="1")
    queue.insert(queue.spawn(agent["token"], "helper")["token"], "turn-2", "acme", UNIQUE="1")
    states = queue.work()
    ids = queue.pg.sql("SELECT metadata #>> '{rootfence_carrier,id}' FROM river_job").split()
    return queue.done() != ["acme"], f"jobs: {ids} {states}; invoices: {queue.done()}"


run(scene)
