# mark: fixed
"""A suspension must only delay a job.

The job has one attempt, its kind is in OnlyAct, and its transaction enqueues a follow-up, as the guide to PostgreSQL advises.
The root is suspended during that transaction, and then resumed. With --control the transaction enqueues nothing.
"""

from dbrig import CONTROL, run
from riverrig import SOURCE, Queue

THINK = 'log.Print("thinking"); time.Sleep(3 * time.Second)\n'
INSERT = """next := riverguard.WithParent(ctx, riverguard.Token(ctx), "mail")
_, err = river.ClientFromContext[pgx.Tx](ctx).InsertTx(next, tx, invoice{"follow-up"}, nil)
"""


def scene(rig):
    steps = THINK + ("" if CONTROL else INSERT)
    queue = Queue(rig, SOURCE.replace("//IN THE TRANSACTION", 'if job.Args.Customer == "acme" {\n' + steps + "}"))
    queue.insert(queue.spawn(queue.root("run"), "agent")["token"], "order-1", "acme", ATTEMPTS="1")
    queue.work(0)
    rig.await_log("worker", "thinking")
    rig.cli("suspend", "run", "--reason", "a look")
    queue.drain(6)
    rig.cli("resume", "run")
    states = queue.drain(25)
    error = queue.pg.sql("SELECT left(errors[1] ->> 'error', 90) FROM river_job WHERE id = 1")
    return "acme" not in queue.done(), f"after the resume the jobs are {states}; invoices: {queue.done()}; {error}"


run(scene)
