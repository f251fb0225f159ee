# mark: fixed
"""No fault. A job of 25 s runs at a service with a resolver. `service set --replace` then leaves out the job flags, and
the root is revoked. The resolver finds the request, with its 202. --control repeats the job flags.
"""

import time

from proxyrig import CONTROL, Api, Cluster, need, run

ends = []


def handle(r):
    if r.path == "/resolve":
        answer = {"status": 202, "contentType": "application/json", "body": '{"id": 7, "status": "running"}'}
        r.reply(200, {"outcome": "committed", **answer})
    elif r.command == "GET":
        r.reply(200, {"status": "succeeded" if time.monotonic() > ends[0] else "running"})
    else:
        ends.append(time.monotonic() + 25)
        r.reply(202, {"id": 7, "status": "running"})


def main():
    api = Api(handle)
    with Cluster(api.url, "--resolver", f"api={api.url}/resolve") as c:
        jobs = ["--job-url", "/jobs/{id}", "--job-field", "status", "--job-committed", "succeeded"]
        c.must("service", "set", "api", *jobs)
        root, token = c.agent()
        need(c.send(token, "POST", "/machines", "k1", b"{}").status == 202, "the job did not start")
        if c.cli("service", "set", "api", "--replace", "--timeout", "9m", *(jobs if CONTROL else [])).returncode:
            need(not CONTROL, "the change was refused")
            return False, "the change was refused"
        if not c.revoke(root, "18s"):
            return False, "the revoke waits for the job"
        left = ends[0] - time.monotonic()
        return left > 0, f"the revoke was acknowledged {left:.0f} s before its job ended; {c.verdict(root)}"


run(main)
