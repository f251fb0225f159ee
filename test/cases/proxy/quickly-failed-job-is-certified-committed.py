# mark: fixed
"""A job does a part of its work and fails, so soon that the write's own answer has the status "failed", which the owner
has named in --job-unknown. With --control the answer says "running", and a poll finds the same status."""

from rig import CONTROL, Api, Cluster, need, run


def handle(r):
    if r.command == "POST":
        return r.reply(201, {"id": "7", "status": "running" if CONTROL else "failed"})
    r.reply(200, {"id": "7", "status": "failed"})


def main():
    with Cluster(Api(handle).url) as c:
        jobs = "--job-url /jobs/{id} --job-field status --job-committed succeeded --job-unknown failed"
        c.must("service", "set", "api", *jobs.split())
        root, token = c.agent()
        got = c.send(token, "POST", "/jobs", "k", b"{}")
        need(got.status == 201 and c.revoke(root, "20s"), f"the write got {got}, or the revoke is pending")
        verdict = c.verdict(root)
        return "verdict quiescent" in verdict, f"the job has failed; {verdict}"


run(main)
