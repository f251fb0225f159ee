# mark: fixed
"""At this API, GET /sync?add=NAME queues a piece of work, and GET /sync tells whether the queue is empty. Two siblings
each queue a piece, and the second is stopped. --control leaves the first sibling's piece out."""

import threading
import time

from rig import CONTROL, Api, Cluster, need, run, wait_for

queued, landed = [], {}


def handle(r):
    if name := r.path.partition("?add=")[2]:
        queued.append(name)
        timer = threading.Timer(6, lambda: landed.update({name: time.monotonic()}))
        timer.daemon = True
        timer.start()
    if len(landed) < len(queued):
        return r.reply(202, {"status": "running"}, {"Location": "/sync"})
    r.reply(200, {"status": "succeeded"})


def main():
    with Cluster(Api(handle).url) as c:
        c.must(
            "service", "set", "api", "--job-url", "Location", "--job-field", "status", "--job-committed", "succeeded"
        )
        parent = c.must("root", "create", "run-1", "--service", "api")
        first, second = (c.must("spawn", name, "--service", "api", "--token", parent) for name in ("first", "second"))
        need(CONTROL or c.send(first, "GET", "/sync?add=first").status == 202, "the first piece was not queued")
        got = c.send(second, "GET", "/sync?add=second")
        need(got.status == 202, f"the second piece got {got}")
        done = c.cli("revoke", "--carrier", "run-1/1/2", "--reason", "a test", "--yes", "--wait", "20s")
        need(done.returncode in (0, 3), done.said)
        acknowledged = time.monotonic()
        wait_for(lambda: "second" in landed, 10, "the second piece never landed")
        late = landed["second"] - acknowledged
        when = f"{abs(late):.1f} s {'after' if late > 0 else 'before'}"
        return late > 0, f"the second's read got {got}, and its work landed {when} its stop was acknowledged"


run(main)
