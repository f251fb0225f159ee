# mark: fixed
"""A stopped crew's inserts must not hold up a job that a live agent shares.

Sixty helpers of one crew ask for the job, and then a live agent does. Their unique jobs are refused, and their common parent
inserts the job. The crew is stopped, and a worker starts. Each snooze costs a poll, so the case counts those of the row that
has had the most. With --control the crew has one helper.
"""

from dbrig import CONTROL, run
from riverrig import Queue


def scene(rig):
    queue = Queue(rig)
    team, crew, agent = queue.team("crew", "agent")
    specs = [{"name": f"helper {i}", "kind": "job", "services": ["invoices"]} for i in range(1 if CONTROL else 60)]
    _, helpers = rig.authority("Spawn", {"token": crew["token"], "carriers": specs})
    for asker in [*helpers["carriers"], agent]:
        queue.insert_once(asker, "acme", team)
    queue.stop(crew["id"])
    queue.work(0)
    wrong, saw = queue.verdict("acme")
    snoozes = int(queue.pg.sql("SELECT max((metadata ->> 'snoozes')::int) FROM river_job") or 0)
    return wrong or snoozes > 10, f"{snoozes} snoozes; {saw}"


run(scene)
