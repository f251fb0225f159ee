# mark: fixed
"""No fault. Under 0.6.0 two services at one host share an OAuth client, and each has a job. The cluster is upgraded, the
tokens expire, the jobs end, and the root is revoked. --control gives each service its own client from the start."""

import os
import secrets
import time

from rig import CONTROL, Api, Cluster, Login, need, run

login, ended = Login(lambda: secrets.token_hex(20), life=8), []
NAMES = ("api", "billing")


def handle(r):
    if not login.accepts(r):
        return r.reply(401)
    r.reply(202 if r.command == "POST" else 200, {"id": 7, "status": "done" if ended else "running"})


def main():
    api = Api(handle)
    flags = ["--protect", f"billing={api.url}/billing", "--credential-file", "billing=$DIR/billing"]
    c = Cluster(api.url + "/orders", *flags, credential=login.file())
    c.save("billing", login.file("billing-proxy") if CONTROL else login.file())
    new, c.program = c.program, os.environ["ROOTFENCE_0_6"]

    def both(method):
        return [c.send(token, method, "/exports", headers={"Host": n + ".localhost"}, node=3) for n in NAMES]

    with c:
        c.nodes = list({n["pid"]: n for n in c.nodes}.values())  # A shared sink is listed for each service.
        for n in NAMES:
            c.must("service", "set", n, "--job-url", "/jobs/{id}", "--job-field", "status", "--job-committed", "done")
        services = ["--service", "api", "--service", "billing"]
        token = c.must("spawn", "agent", *services, "--token", c.must("root", "create", "run-1", *services))
        need(all(a.status == 202 for a in both("POST")), "the old release does not serve both")
        c.upgrade_from_below_version_7(new)
        time.sleep(10)
        got = both("GET")
        # The owner does what the status advises.
        for file, answer in zip(("credential", "billing"), got):
            if answer.status != 200:
                c.save(file, login.file("a-client-of-its-own"))
        time.sleep(2)
        need(all(a.status == 200 for a in both("GET")), "a new client does not serve")
        ended.append(True)
        done = c.revoke("run-1", "15s")
        saw = f"the services answered {got}; with a client each, the revoke is {'acknowledged' if done else 'pending'}"
        return not done or any(a.status != 200 for a in got), saw


run(main)
