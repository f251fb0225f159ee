# mark: fixed
"""A shared job must act, although the agent that asked for it first is stopped during its last attempt.

The unique jobs of two agents are refused, and their team inserts the job. It has one attempt, and its kind is not in
OnlyAct. It inserts a follow-up after the stop, and then acts. With --control the job has two attempts.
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
    team, looper, sibling = queue.team("looper", "sibling")
    for agent in (looper, sibling):
        queue.insert_once(agent, "acme", team, ATTEMPTS="2" if CONTROL else "1")
    queue.work(0, WHOLE="1")
    rig.await_log("worker", "thinking")
    rig.cli("revoke", "--carrier", looper["id"], "--reason", "it loops", "--yes", "--wait", "1s", ok=None)
    open(f"{queue.program}.go-on", "w").close()
    return queue.verdict("acme", "follow-up")


run(scene)
