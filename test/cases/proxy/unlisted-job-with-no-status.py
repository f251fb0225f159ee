"""A write's 200 with a job's id and no field for its status is `committed` if the job's URL answers 404 at first.

--control gives the answer the status "queued"."""

from rig import CONTROL, Api, Cluster, need, run


def main():
    first = {"id": 7, **({"status": "queued"} if CONTROL else {})}
    api = Api(lambda r: r.reply(200, first) if r.command == "POST" else r.reply(404))  # The job is not listed yet.
    with Cluster(api.url) as c:
        c.must("service", "set", "api", "--job-url", "/runs/{id}", "--job-field", "status", "--job-committed", "done")
        root, token = c.agent()
        need(c.send(token, "POST", "/runs", "k", b"{}").status == 200, "the write did not pass")
        acknowledged = c.revoke(root)
        return acknowledged, f"the job has not run; acknowledged: {acknowledged} ({c.verdict(root)})"


run(main)
