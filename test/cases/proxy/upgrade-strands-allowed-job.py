# mark: fixed
"""No fault. Under 0.6.0 a service has --allow 'POST /exports' and follows jobs by a header. Its sinks are upgraded, and an
authority node is not yet. A job ends, and its root is revoked. --control also allows 'GET /jobs/*'."""

import os

from rig import CONTROL, Api, Cluster, need, run

JOBS = ["--job-url", "Operation-Location", "--job-field", "status", "--job-committed", "done"]


def handle(r):
    if r.command == "POST":
        return r.reply(202, {}, {"Operation-Location": "/jobs/7"})
    r.reply(200, {"status": "done"})


def main():
    c = Cluster(Api(handle).url)
    new, c.program = c.program, os.environ["ROOTFENCE_0_6"]

    def job_and_revoke():
        root, token = c.agent()
        need(c.send(token, "POST", "/exports", "k1", b"{}").status == 202, "the job did not start")
        return c.revoke(root, "15s")

    with c:
        c.must("service", "set", "api", *JOBS, "--allow", "POST /exports", *(["--allow", "GET /jobs/*"] * CONTROL))
        need(job_and_revoke(), "the old release does not follow the job")
        for node in c.sinks + c.edges + [n for n in c.nodes if n not in c.sinks][:-1]:
            c.stop(node)
            node["argv"][0] = new
            c.start(node)
        c.program = new
        remedy = c.cli("service", "set", "api", *JOBS, "--job-allow", "GET /jobs/*")
        ended = job_and_revoke()
        return not ended, f"the revoke is {'acknowledged' if ended else 'pending'}; --job-allow: {remedy.said.strip()}"


run(main)
