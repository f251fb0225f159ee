# mark: open
"""A job that has acted must keep all of its follow-ups through an outage.

Its kind is not in OnlyAct, and it inserts three, one by one, while the cluster is paused. The job's timeout is 25 s.
With River's default of a minute it would take six. With --control it inserts one.
"""

import os
import signal

from dbrig import CONTROL, run
from riverrig import SOURCE, Queue

COUNT = 1 if CONTROL else 3
STEPS = """if job.Args.Customer == "acme" {
	if err := act(); err != nil {
		return err
	}
	log.Print("thinking")
	defer log.Print("returning")
	for _, err := os.Stat(os.Args[0] + ".go-on"); err != nil; _, err = os.Stat(os.Args[0] + ".go-on") {
		time.Sleep(5 * time.Millisecond)
	}
	next := riverguard.WithParent(ctx, riverguard.Token(ctx), "mail")
	for i := range COUNT {
		if _, err := river.ClientFromContext[pgx.Tx](ctx).Insert(next, invoice{fmt.Sprint("mail-", i)}, nil); err != nil {
			log.Print(err)
			return riverguard.Finished(err)
		}
	}
	return nil
}""".replace("COUNT", str(COUNT))


def scene(rig):
    source = SOURCE.replace("//BEFORE ACT", STEPS).replace(
        "river.Config{}", "river.Config{JobTimeout: 25 * time.Second}"
    )
    queue = Queue(rig, source)
    queue.insert(queue.root("run"), "order-1", "acme")
    queue.work(0, WHOLE="1")
    rig.await_log("worker", "thinking")
    try:
        for node in rig.nodes:
            os.kill(node["pid"], signal.SIGSTOP)
        open(f"{queue.program}.go-on", "w").close()
        rig.await_log("worker", "returning", 40)
    finally:
        for node in rig.nodes:
            os.kill(node["pid"], signal.SIGCONT)
    states = queue.drain(25)
    return len(queue.done()) != 1 + COUNT, f"after the outage the jobs are {states}; invoices: {queue.done()}"


run(scene)
