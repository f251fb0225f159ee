# mark: fixed
"""A unique job whose carrier is stopped before it has acted must pass to a live duplicate, also in its last attempt.

The job has one attempt, and its kind is not in OnlyAct. It inserts a follow-up before its Act, meets the stop there,
and returns Finished, as the guide says. With --control the job has two attempts.
"""

from dbrig import CONTROL, run
from riverrig import SOURCE, Queue

STEPS = """if job.Args.Customer == "acme" {
	log.Print("thinking")
	for _, err := os.Stat(os.Args[0] + ".go-on"); err != nil; _, err = os.Stat(os.Args[0] + ".go-on") {
		time.Sleep(5 * time.Millisecond)
	}
	next := riverguard.WithParent(ctx, riverguard.Token(ctx), "mail")
	if _, err := river.ClientFromContext[pgx.Tx](ctx).Insert(next, invoice{"follow-up"}, nil); err != nil {
		return riverguard.Finished(err)
	}
}"""


def scene(rig):
    queue = Queue(rig, SOURCE.replace("//BEFORE ACT", STEPS))
    root = queue.root("run")
    looper, sibling = queue.spawn(root, "looper"), queue.spawn(root, "sibling")
    for agent in (looper, sibling):
        queue.insert(agent["token"], "order", "acme", UNIQUE="1", ATTEMPTS="2" if CONTROL else "1")
    queue.work(0, WHOLE="1")
    rig.await_log("worker", "thinking")
    rig.cli("revoke", "--carrier", looper["id"], "--reason", "it loops", "--yes", "--wait", "1s", ok=None)
    open(f"{queue.program}.go-on", "w").close()
    states = queue.drain(25)
    return "acme" not in queue.done(), f"jobs: {states}; invoices: {queue.done()}"


run(scene)
