# mark: by-hand
"""A job whose token the cluster no longer accepts must not swallow a live parent's insert.

Each unique job is refused. The team inserts the job for `first`, and the token key is rotated. `live` asks before the old
key is retired, and `first` asks afterwards, both with new tokens. Then a worker starts. With --control `live` does not ask.
"""

import os
import signal

from dbrig import CONTROL, Broken, post, run, wait
from riverrig import Queue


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
    queue = Queue(rig)
    team, first = queue.team("first")
    queue.insert_once(first, "acme", team, ATTEMPTS="2")
    rotate(rig, "add")
    rotate(rig, "use")
    team, first, live = queue.team("first", "live")
    if not CONTROL:
        queue.insert_once(live, "acme", team)
    rotate(rig, "retire")
    queue.insert_once(first, "acme", team)
    states = queue.work(40)
    if not set(states) <= {"completed", "cancelled", "discarded"}:
        raise Broken(f"the jobs have not ended: {states}")
    return queue.accepted_unique or queue.done() != ["acme"], f"jobs: {states}; invoices: {queue.done()}"


run(scene)
