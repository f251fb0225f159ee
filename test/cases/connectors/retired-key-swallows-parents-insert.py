# mark: by-hand
"""A unique job whose token the cluster no longer accepts must not swallow a live parent's insert in silence.

`first` inserts the job, and the token key is rotated. `live` inserts a duplicate before the old key is retired, and
`first` inserts one afterwards, with its new token. If it gets KEY_REUSED, it follows the advice. Then a worker starts.
With --control `live` does not insert.
"""

import os
import signal

from dbrig import CONTROL, Broken, post, run, wait
from riverrig import SOURCE, Queue

CANCEL = """if os.Args[1] == "cancel" {
	must(must(riverguard.NewClient(driver, config, nil, fence)).JobCancel(ctx, 1))
	return
}
if os.Args[1] == "insert" {"""


def rotate(rig, step):
    wait(lambda: rig.cli("rotate", "token", step, ok=None)[0] == 0, 20, "rotate token " + step)
    for node in rig.nodes:
        if "child" in node:
            rig.end(node["child"])
        else:
            os.kill(node["pid"], signal.SIGKILL)
            wait(lambda pid=node["pid"]: not os.path.exists(f"/proc/{pid}"), 10, "a node's end")
        node["child"] = rig.launch(node["argv"], node["name"])
        wait(lambda url=node["url"]: post(url + "/readyz", "", timeout=1)[0], 30, "a node's start")


def scene(rig):
    queue = Queue(rig, SOURCE.replace('if os.Args[1] == "insert" {', CANCEL))
    first = queue.spawn(queue.root("run"), "first")
    queue.insert(first["token"], "order", "acme", UNIQUE="1", ATTEMPTS="2")
    rotate(rig, "add")
    rotate(rig, "use")
    root = queue.root("run")
    first, live = queue.spawn(root, "first"), queue.spawn(root, "live")
    if not CONTROL:
        queue.insert(live["token"], "order", "acme", UNIQUE="1")
    rotate(rig, "retire")
    try:
        got = queue.insert(first["token"], "order-2", "acme", UNIQUE="1")
    except Broken as error:
        if "cancel that job" not in str(error):
            raise
        queue.run("cancel")
        queue.insert(first["token"], "order-2", "acme", UNIQUE="1")
        got = "KEY_REUSED"
    states = queue.work(40)
    if not set(states) <= {"completed", "cancelled", "discarded"}:
        raise Broken(f"the job has not ended: {states}")
    error = queue.pg.sql("SELECT errors[1] ->> 'error' FROM river_job WHERE id = 1")
    return queue.done() != ["acme"], f"the insert gave {got}; jobs: {states}; invoices: {queue.done()}; {error}"


run(scene)
