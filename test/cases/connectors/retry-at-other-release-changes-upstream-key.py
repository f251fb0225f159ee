# mark: fixed
"""A job's retry must send the same UpstreamKey, also if a worker of 0.6.0 made the first try. With --control both are new."""

import subprocess

from dbrig import CONTROL, run, wait
from earlier import checkout_of_0_6_0
from riverrig import SOURCE, Queue

WORK = """_ = act
return riverguard.Act(ctx, guard.Func(func(ctx context.Context, attempt guard.Attempt, _ []byte) (guard.Result, error) {
	must(w.pool.Exec(ctx, "INSERT INTO done VALUES ($1)", attempt.UpstreamKey()))
	if os.Getenv("FAIL") != "" {
		return guard.Result{}, guard.NotDone(fmt.Errorf("busy"))
	}
	return guard.Result{}, nil
}))
"""


def scene(rig):
    queue = Queue(rig, SOURCE.replace("return act()", WORK))
    subprocess.run(["go", "build", "-o", rig.path("old"), rig.path("queue.go")], cwd=checkout_of_0_6_0(rig), check=True)
    queue.insert(queue.spawn(queue.root("run"), "agent")["token"], "order-1", "acme")
    first = rig.launch([queue.program if CONTROL else rig.path("old"), "work"], "first", {"FAIL": "1"})
    wait(lambda: queue.pg.sql("SELECT errors FROM river_job"), 30, "the first attempt")
    rig.end(first)
    states = queue.work(40)
    return len(set(queue.done())) != 1, f"jobs: {states}; keys: {queue.done()}"


run(scene)
