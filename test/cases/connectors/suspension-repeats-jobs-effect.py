# mark: fixed
"""A suspension must not make a job with one attempt act twice.

The whole worker runs under one permit. It makes its effect, inserts a follow-up, and returns that insert's error.
The root is suspended between the two, and then resumed. With --control it is not suspended.
"""

from dbrig import CONTROL, run, wait
from riverrig import SOURCE, Queue

WORK = """_ = act
must(w.pool.Exec(ctx, "INSERT INTO done VALUES ($1)", job.Args.Customer))
if job.Args.Customer != "acme" {
	return nil
}
for _, err := os.Stat(os.Getenv("GO")); err != nil; _, err = os.Stat(os.Getenv("GO")) {
	time.Sleep(10 * time.Millisecond)
}
next := riverguard.WithParent(ctx, riverguard.Token(ctx), "mail")
_, err := river.ClientFromContext[pgx.Tx](ctx).Insert(next, invoice{"follow-up"}, nil)
log.Print("inserted: ", err)
return err
"""


def scene(rig):
    queue = Queue(rig, SOURCE.replace("return act()", WORK))
    queue.insert(queue.spawn(queue.root("run"), "agent")["token"], "order-1", "acme", ATTEMPTS="1")
    queue.work(0, WHOLE="1", GO=rig.path("go"))
    wait(queue.done, 30, "the effect")
    if not CONTROL:
        rig.cli("suspend", "run", "--reason", "a look", "--wait", "1s", ok=(0, 3))
    open(rig.path("go"), "w").close()
    rig.await_log("worker", "inserted")
    if not CONTROL:
        rig.cli("resume", "run")
    states = queue.drain(15)
    return queue.done().count("acme") > 1, f"jobs: {states}; effects: {queue.done()}"


run(scene)
