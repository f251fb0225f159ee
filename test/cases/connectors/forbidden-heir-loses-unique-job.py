# mark: fixed
"""An agent that may not run a shared job must not keep it from a later one that may.

The unique jobs of three agents are refused, and their team inserts the job. The second one's scope forbids its kind.
The first is stopped, and a worker starts. With --control the second one's scope allows the kind.
"""

from dbrig import CONTROL, run
from riverrig import Queue


def scene(rig):
    queue = Queue(rig)
    team, first, third = queue.team("first", "third")
    scope = "tool:invoice" if CONTROL else "tool:read_*"
    second = rig.cli("spawn", "second", "--service", "invoices", "--token", team["token"], "--allow", scope)
    for agent in first, {"token": second}, third:
        queue.insert_once(agent, "acme", team, ATTEMPTS="2")
    queue.stop(first["id"])
    queue.work(0)
    return queue.verdict("acme")


run(scene)
