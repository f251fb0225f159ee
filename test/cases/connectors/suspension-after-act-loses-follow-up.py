# mark: fixed
"""A suspension must only delay a job's follow-up.

The job's kind is not in OnlyAct, and it enqueues the follow-up after its Act. The root is suspended between the two,
and then resumed. With --control the kind is in OnlyAct.
"""

from dbrig import CONTROL, run
from riverrig import SOURCE, Queue

STEPS = """if job.Args.Customer == "acme" {
	if err := act(); err != nil {
		return err
	}
	log.Print("thinking")
	for _, err := os.Stat(os.Args[0] + ".go-on"); err != nil; _, err = os.Stat(os.Args[0] + ".go-on") {
		time.Sleep(5 * time.Millisecond)
	}
	next := riverguard.WithParent(ctx, riverguard.Token(ctx), "mail")
	_, err := river.ClientFromContext[pgx.Tx](ctx).Insert(next, invoice{"follow-up"}, nil)
	return err
}"""


def scene(rig):
    queue = Queue(rig, SOURCE.replace("//BEFORE ACT", STEPS))
    queue.insert(queue.spawn(queue.root("run"), "agent")["token"], "order-1", "acme")
    queue.work(0, WHOLE="" if CONTROL else "1")
    rig.await_log("worker", "thinking")
    rig.cli("suspend", "run", "--reason", "a look", "--wait", "2s", ok=(0, 3))
    open(f"{queue.program}.go-on", "w").close()
    queue.drain(6)
    rig.cli("resume", "run")
    states = queue.drain(25)
    return "follow-up" not in queue.done(), f"after the resume the jobs are {states}; invoices: {queue.done()}"


run(scene)
