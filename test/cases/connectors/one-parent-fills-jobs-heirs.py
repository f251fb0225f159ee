# mark: by-hand
"""A unique job must pass to the third parent that inserted it, however often the second has replaced its duplicate.

`first` inserts the job. `looper` inserts a duplicate 200 times, and each one's carrier is stopped. `live` inserts a
duplicate, `first` is stopped, and a worker starts. With --control `looper` does so 199 times.
"""

import subprocess

from dbrig import CONTROL, Broken, run
from riverrig import SOURCE, Queue

EACH = """if os.Args[1] == "insert-each-key" {
	queue := must(riverguard.NewClient(driver, config, nil, fence))
	for key := ""; ; {
		must(fmt.Scan(&key))
		options := &river.InsertOpts{UniqueOpts: river.UniqueOpts{ByArgs: true}}
		fmt.Println(must(queue.Insert(riverguard.WithParent(ctx, os.Args[2], key), invoice{"acme"}, options)).Job.ID)
	}
}
if os.Args[1] == "insert" {"""


def scene(rig):
    queue = Queue(rig, SOURCE.replace('if os.Args[1] == "insert" {', EACH))
    root = queue.root("run")
    first, looper, live = (queue.spawn(root, name) for name in ("first", "looper", "live"))
    queue.insert(first["token"], "order", "acme", UNIQUE="1")
    argv = [queue.program, "insert-each-key", looper["token"]]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
    with subprocess.Popen(argv, env=rig.env, text=True, **pipes) as inserter:
        for turn in range(199 if CONTROL else 200):
            print(f"turn-{turn}", file=inserter.stdin, flush=True)
            if not inserter.stdout.readline():
                raise Broken(f"insert {turn} failed")
            _, listed = rig.authority("ListCarriers", {"root": "run", "epoch": 1})
            (job,) = [c["id"] for c in listed["carriers"] if c["name"].startswith(f"turn-{turn}#")]
            reason, reply = rig.authority("RevokeCarrier", {"carrier": job, "reason": "it is wrong", "waitMs": 1})
            if reason not in (None, "PENDING"):
                raise Broken(f"RevokeCarrier: {reply}")
    queue.insert(live["token"], "order", "acme", UNIQUE="1")
    rig.cli("revoke", "--carrier", first["id"], "--reason", "it is wrong", "--yes")
    states = queue.work(60)
    if states not in (["completed"], ["cancelled"]):
        raise Broken(f"the job has not ended: {states}")
    return queue.done() != ["acme"], f"jobs: {states}; invoices: {queue.done()}"


run(scene)
