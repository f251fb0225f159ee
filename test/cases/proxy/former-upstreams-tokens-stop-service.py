# mark: fixed
"""No fault. A service with OAuth gets a new address while a long job runs, and an operator then makes 36 API keys.
--control leaves the address as it is."""

import secrets
import time

from rig import CONTROL, Api, Cluster, Login, need, run

login = Login(lambda: secrets.token_hex(20))
job = {"status": "running"}


def handle(r):
    if r.path == "/exports":
        return r.reply(202, {"id": 7})
    r.reply(200, job)


def main():
    old, new = Api(handle), Api(handle)
    with Cluster(old.url, credential=login.file()) as c:
        jobs = ["--job-url", "/jobs/{id}", "--job-field", "status", "--job-committed", "succeeded"]
        c.must("service", "set", "api", *jobs)
        _, token = c.agent()
        need(c.send(token, "POST", "/exports", "k1", b"{}").status == 202, "the job did not start")
        if not CONTROL:
            c.must("service", "set", "api", "--upstream", new.url, *jobs)
        for n in range(36):
            c.must("key", "create", f"team-{n}", "--role", "issuer")
            time.sleep(1)
        job["status"] = "succeeded"
        time.sleep(15)
        got = [c.send(token, "GET", "/orders", node=door, timeout=40) for door in range(4)]
        need(all(a.status for a in got), f"the reads got {got}")
        saw = f"{len(login.issued)} tokens were fetched, and 15 s after the job's end the four proxies answer {got}"
        return any(a.status != 200 for a in got), saw


run(main)
