# mark: fixed
"""A unique job that passes to a duplicate with other arguments must do all of its steps for those arguments.

The job is unique by its kind. Its first step is done for `looper`, its second fails, and `looper` is stopped before
the retry. With --control the first step fails.
"""

from dbrig import CONTROL, run, wait
from riverrig import SOURCE, Queue

STEPS = """_ = act
for _, step := range []string{"reserve", "ship"} {
	river.ResumableStep(ctx, step, nil, func(ctx context.Context) error {
		if job.Args.Customer == "acme" && step == os.Getenv("FAILS") {
			return guard.NotDone(fmt.Errorf("the warehouse is away"))
		}
		_, err := w.pool.Exec(ctx, "INSERT INTO done VALUES ($1)", step+":"+job.Args.Customer)
		return err
	})
}
return nil"""


def scene(rig):
    queue = Queue(rig, SOURCE.replace("//BEFORE ACT", STEPS).replace("ByArgs:", "ByQueue:"))
    root = queue.root("run")
    looper, sibling = queue.spawn(root, "looper"), queue.spawn(root, "sibling")
    queue.insert(looper["token"], "order", "acme", UNIQUE="1")
    queue.insert(sibling["token"], "order", "globex", UNIQUE="1")
    queue.work(0, WHOLE="1", FAILS="reserve" if CONTROL else "ship")
    wait(lambda: queue.pg.sql("SELECT cardinality(errors) FROM river_job"), 30, "the first failure")
    rig.cli("revoke", "--carrier", looper["id"], "--reason", "it loops", "--yes", ok=None)
    states, done = queue.drain(30), queue.done()
    return "ship:globex" in done and "reserve:globex" not in done, f"jobs: {states}; steps: {done}"


run(scene)
