# mark: fixed
"""A GET starts a report and names its own URL. The agent asks for a second report while the answer to the proxy's
last poll of the first is on its way. --control asks once the first report's permit has ended."""

import threading
import time

from rig import CONTROL, Api, Cluster, need, run, wait_for

lock, landed, last_poll = threading.Lock(), [], threading.Event()
state = {"job": None, "started": 0}


def finish():
    with lock:
        landed.append(time.monotonic())
        state["job"] = "done"


def handle(r):
    with lock:
        job = state["job"]
        if job is None:
            state["job"], state["started"] = "running", state["started"] + 1
            timer = threading.Timer(1 if state["started"] == 1 else 6, finish)
            timer.daemon = True
            timer.start()
        elif job == "done":
            state["job"] = None
    if job != "done":
        return r.reply(202, {"status": "running"}, {"Location": "/report"})
    last_poll.set()
    time.sleep(1)
    r.reply(200, {"status": "succeeded"})


def main():
    with Cluster(Api(handle).url) as c:
        c.must(
            "service", "set", "api", "--job-url", "Location", "--job-field", "status", "--job-committed", "succeeded"
        )
        root, token = c.agent()
        first = c.send(token, "GET", "/report")
        need(first.status == 202 and last_poll.wait(30), f"the first report got {first}, or was not followed")
        if CONTROL:
            time.sleep(2.5)
        second = c.send(token, "GET", "/report")
        need(second.status == 202 and state["started"] == 2, f"the second report got {second}")
        if not c.revoke(root, "20s"):
            return False, f"the second report got {second}, and the revoke waits"
        acknowledged = time.monotonic()
        wait_for(lambda: len(landed) >= 2, 10, "the second report never ended")
        late = landed[1] - acknowledged
        when = f"{abs(late):.1f} s {'after' if late > 0 else 'before'}"
        return late > 0, f"the second report got {second}, and landed {when} the acknowledgement"


run(main)
