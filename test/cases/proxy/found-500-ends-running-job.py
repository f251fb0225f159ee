# mark: fixed
"""The API's handler queues a job, and then fails with 500. Its resolver gives that status, as the guide asks, and neither
jobUrl nor noJob. The job runs on. --control has the resolver leave the status out."""

import json

from rig import CONTROL, Api, Cluster, need, run

BODY = {"id": 7, "status": "running", "error": "the mail was not sent"}


def handle(r):
    if r.path == "/resolve":
        answer = {} if CONTROL else {"status": 500, "contentType": "application/json", "body": json.dumps(BODY)}
        return r.reply(200, {"outcome": "committed", "finished": True, **answer})
    r.reply(500 if r.command == "POST" else 200, BODY)


def main():
    api = Api(handle)
    with Cluster(api.url, "--resolver", f"api={api.url}/resolve") as c:
        c.must("service", "set", "api", "--job-url", "/jobs/{id}", "--job-field", "status", "--job-committed", "done")
        root, token = c.agent()
        c.send(token, "POST", "/exports", "k1", b"{}")
        ended = c.revoke(root, "12s")
        need(any(seen[1] == "/resolve" for seen in api.seen), "the resolver was not asked")
        return ended, "the job runs, and the revoke is " + (f"acknowledged: {c.verdict(root)}" if ended else "pending")


run(main)
