# mark: fixed
"""A write starts a job of 8 s, and its answer is lost. The resolver finds the request, since its handler has returned.

Its finding is a bare `committed`. With --header it has the lost 201 and its body, at an API that names jobs in
Operation-Location. --control lets the answer arrive."""

import sys
import time

from rig import CONTROL, Api, Cluster, need, run

HEADER = "--header" in sys.argv
STATUS, ends = 201 if HEADER else 202, []


def handle(r):
    if r.path == "/resolve":
        lost = {"status": STATUS, "contentType": "application/json", "body": '{"id": 7, "status": "running"}'}
        r.reply(200, {"outcome": "committed", **(lost if HEADER else {})})
    elif r.command == "GET":
        r.reply(200, {"status": "succeeded" if time.monotonic() > ends[0] else "running"})
    else:
        ends.append(time.monotonic() + 8)
        r.close_connection = not CONTROL
        if CONTROL:
            r.reply(STATUS, {"id": 7, "status": "running"}, {"Operation-Location": "/jobs/7"})


def main():
    api = Api(handle)
    with Cluster(api.url, "--resolver", f"api={api.url}/resolve") as c:
        where = "Operation-Location" if HEADER else "/jobs/{id}"
        c.must("service", "set", "api", "--job-url", where, "--job-field", "status", "--job-committed", "succeeded")
        root, token = c.agent()
        got = c.send(token, "POST", "/machines", "k1", b"{}")
        need(len(ends) == 1, f"the write got {got}")
        if not c.revoke(root, "15s"):
            return False, f"the write got {got}, and the revoke waits"
        left = ends[0] - time.monotonic()
        when = f"{abs(left):.1f} s {'before' if left > 0 else 'after'}"
        return left > 0, f"the write got {got}; the revoke was acknowledged {when} its job ended; {c.verdict(root)}"


run(main)
