# mark: fixed
"""A stopped team's duplicates must not hold up a live agent's unique job.

Sixty helpers of one team insert the job, and then a live agent does. The team is stopped, and a worker starts.
Each snooze costs a poll, so the case counts those.
With --control the team has one helper.
"""

from dbrig import CONTROL, run
from riverrig import Queue


def scene(rig):
    queue = Queue(rig)
    root = queue.root("run")
    team, agent = queue.spawn(root, "team"), queue.spawn(root, "agent")
    specs = [{"name": f"helper {i}", "kind": "job", "services": ["invoices"]} for i in range(1 if CONTROL else 60)]
    _, helpers = rig.authority("Spawn", {"token": team["token"], "carriers": specs})
    for parent in [*helpers["carriers"], agent]:
        queue.insert(parent["token"], "order", "acme", UNIQUE="1")
    rig.cli("revoke", "--carrier", team["id"], "--reason", "it loops", "--yes")
    states = queue.work(120)
    snoozes = queue.pg.sql("SELECT metadata ->> 'snoozes' FROM river_job")
    return queue.done() != ["acme"] or int(snoozes or 0) > 10, f"the job is {states}, after {snoozes} snoozes"


run(scene)
