# mark: fixed
"""No fault. A service with OAuth gets a new address for the same API while a job runs. An agent keeps reading the API's
log of requests at each node, and uses a token from it after its revoke. --control changes another setting."""

import secrets
import time

from rig import CONTROL, Api, Cluster, Login, background, fetch, need, run

login = Login(lambda: secrets.token_hex(20))
quoted, orders, shown, job = [], [], set(), {"status": "running"}


def handle(r):
    if not login.accepts(r):
        return r.reply(401)
    if (token := r.headers["Authorization"][7:]) not in quoted:
        quoted.append(token)
    if r.path == "/exports":
        return r.reply(202, {"id": 7})
    if r.path == "/orders":
        orders.append(token)
    r.reply(200, {"recentTokens": quoted} if r.path == "/log" else job)


def main():
    old, new = Api(handle), Api(handle)
    with Cluster(old.url, credential=login.file()) as c:
        jobs = ["--job-url", "/jobs/{id}", "--job-field", "status", "--job-committed", "succeeded"]
        c.must("service", "set", "api", *jobs)
        root, token = c.agent()
        need(c.send(token, "POST", "/exports", "k1", b"{}").status == 202, "the job did not start")
        end = time.monotonic() + 14

        def read(door):
            while time.monotonic() < end:
                body = c.send(token, "GET", "/log", node=door).body
                shown.update(t for t in quoted if t.encode() in body)
                time.sleep(0.02)

        readers = [background(read, door) for door in range(3)]
        time.sleep(2)
        c.must("service", "set", "api", *(["--timeout", "9m"] if CONTROL else ["--upstream", new.url]), *jobs)
        for reader in readers:
            reader.join()
        job["status"] = "succeeded"
        need(c.revoke(root, "20s"), "the revoke is pending")
        for stolen in list(shown)[:1]:
            fetch(new.url, "POST", "/orders", b"{}", {"Authorization": "Bearer " + stolen})
        saw = f"the agent read {len(shown)} of {len(quoted)} valid tokens"
        return bool(shown), f"{saw}, and made {len(orders)} order after its revoke was acknowledged"


run(main)
