# mark: fixed
"""No fault. A root is revoked while the API takes 0.7 s to send the answer of a handler that has returned. The resolver
says `"finished": true`, as the one in examples/http does.

By default the answer is a 201 whose Operation-Location names a job of 4 s, and the finding has its status and body.
With --late the finding is slow, so that the proxy has recorded the job before it comes.
With --replay there is no job, the finding has no answer, and the key is sent again. --control leaves "finished" out."""

import sys
import threading
import time

from rig import CONTROL, Api, Cluster, background, need, run

REPLAY, BODY = "--replay" in sys.argv, '{"id": 7}'
arrived, ends = threading.Semaphore(0), []


def handle(r):
    if r.path == "/resolve":
        time.sleep(0.5 if "--late" in sys.argv and time.monotonic() > ends[-1] - 3.65 else 0)
        answer = {} if REPLAY else {"status": 201, "body": BODY}
        r.reply(200, {"outcome": "committed", "finished": not CONTROL, **answer})
    elif r.command == "GET":
        r.reply(200, {"status": "succeeded" if time.monotonic() > ends[-1] else "running"})
    else:
        ends.append(time.monotonic() + 4)
        arrived.release()
        time.sleep(0.7)
        r.reply(201, BODY.encode(), {} if REPLAY else {"Operation-Location": "/jobs/7"})


def main():
    api = Api(handle)
    with Cluster(api.url, "--resolver", f"api={api.url}/resolve") as c:
        jobs = ["--job-url", "Operation-Location", "--job-field", "status", "--job-committed", "succeeded"]
        if not REPLAY:
            c.must("service", "set", "api", *jobs)
        wrong, tries = [], 6
        for _ in range(tries):
            root, token = c.agent()
            call = background(c.send, token, "POST", "/machines", "k1", b"{}")
            need(arrived.acquire(timeout=20), "the call did not arrive")
            need(c.revoke(root, "20s"), "the revoke is pending")
            left = ends[-1] - time.monotonic()
            call.join()
            again = c.send(token, "POST", "/machines", "k1", b"{}")
            if REPLAY and again.status != 424 and (again.status, again.body) != (call.result.status, call.result.body):
                wrong.append(f"the call got {call.result} {call.result.body}, and its retry {again} {again.body}")
            elif not REPLAY and left > 0:
                wrong.append(f"the call got {call.result}, and its job ran {left:.1f} s past the acknowledgement")
            time.sleep(0.7)
        return bool(wrong), f"{len(wrong)} of {tries} tries went wrong" + "".join(": " + w for w in wrong[:1])


run(main)
