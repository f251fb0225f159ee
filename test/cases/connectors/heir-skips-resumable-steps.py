# mark: fixed
"""A live agent's job must do all of its steps, whichever a stopped sibling's job of that kind has done.

Jobs that are unique by their kind are refused, so each agent inserts its own. The first step is done for `looper`, the
second fails, and `looper` is stopped before the retry. With --control the first step fails.
"""

from dbrig import CONTROL, run, wait
from riverrig import SOURCE, Queue

from patience import PATIENCE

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
    _, looper, sibling = queue.team("looper", "sibling")
    queue.insert_once(looper, "acme")
    queue.insert_once(sibling, "globex")
    queue.work(0, WHOLE="1", FAILS="reserve" if CONTROL else "ship")
    wait(lambda: queue.pg.sql("SELECT cardinality(errors) FROM river_job WHERE id = 1"), PATIENCE, "the first failure")
    rig.cli("revoke", "--carrier", looper["id"], "--reason", "it loops", "--yes", ok=None)
    return queue.verdict("reserve:globex", "ship:globex", *([] if CONTROL else ["reserve:acme"]))


run(scene)
