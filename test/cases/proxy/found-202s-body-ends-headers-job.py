# mark: fixed
"""The API answers a write with 202, names its job in a header, and has the resource as it still is in the body, with the
status "succeeded". That answer is lost, and the resolver gives its status and body. --control lets the answer arrive."""

import json

from rig import CONTROL, Api, Cluster, need, run

BODY = {"name": "vm-1", "status": "succeeded"}


def handle(r):
    if r.path == "/resolve":
        r.reply(200, {"outcome": "committed", "finished": True, "status": 202, "body": json.dumps(BODY)})
    elif r.command == "GET":
        r.reply(200, {"status": "running"})
    elif CONTROL:
        r.reply(202, BODY, {"Operation-Location": "/operations/7"})
    else:
        r.close_connection = True


def main():
    api = Api(handle)
    with Cluster(api.url, "--resolver", f"api={api.url}/resolve") as c:
        jobs = ["--job-url", "Operation-Location", "--job-field", "status", "--job-committed", "succeeded"]
        c.must("service", "set", "api", *jobs)
        root, token = c.agent()
        c.send(token, "PATCH", "/machines/vm-1", "k1", b"{}")
        ended = c.revoke(root, "12s")
        need(len(api.seen) > 1, "the proxy asked nothing")
        return ended, "the job runs, and the revoke is " + (f"acknowledged: {c.verdict(root)}" if ended else "pending")


run(main)
