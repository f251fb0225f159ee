# mark: open
"""A revoke must not wait for a person only because it has refused a running job's insert.

The worker, whose kind is not in OnlyAct, thinks for 3 s, enqueues a follow-up as the guide shows, and returns that error.
The root is revoked while it thinks. With --suspend it is suspended and resumed. With --control the insert comes first.
"""

import json
import sys

from dbrig import CONTROL, run
from riverrig import SOURCE, Queue

THINK = 'log.Print("thinking"); time.Sleep(3 * time.Second)\n'
INSERT = """next := riverguard.WithParent(ctx, riverguard.Token(ctx), "follow-up")
if _, err := river.ClientFromContext[pgx.Tx](ctx).Insert(next, invoice{"follow-up"}, nil); err != nil {
	return err
}
"""


def scene(rig):
    steps = INSERT + THINK if CONTROL else THINK + INSERT
    queue = Queue(rig, SOURCE.replace("//BEFORE ACT", 'if job.Args.Customer == "acme" {\n' + steps + "}"))
    queue.insert(queue.spawn(queue.root("run"), "agent")["token"], "order-1", "acme")
    queue.work(0, WHOLE="1")
    rig.await_log("worker", "thinking")
    if "--suspend" in sys.argv:
        ended = rig.cli("suspend", "run", "--reason", "a look", "--wait", "20s", ok=(0, 3))[0] == 0
        rig.cli("resume", "run")
    else:
        ended = rig.revoke("run", 30)
    states = queue.drain(15)
    left = [json.loads(line)["operation"] for line in rig.cli("permit", "list", "--json").splitlines()]
    error = queue.pg.sql("SELECT left(errors[1] ->> 'error', 50) FROM river_job WHERE id = 1")
    return not ended, f"acknowledged: {ended}; open permits: {left}; jobs: {states}; invoices: {queue.done()}; {error}"


run(scene)
