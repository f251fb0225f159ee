# mark: fixed
"""A job of 14 s is under way when the credential file gets another OAuth scope, or with --client another client.
The old settings stay valid at the token endpoint, whose tokens live for 8 s. --control changes only the secret."""

import secrets
import sys
import time

from rig import CONTROL, SECRET, Api, Cluster, Login, need, run

login = Login(lambda: secrets.token_hex(20), life=8)
ends, polls = [], []


def handle(r):
    if r.command == "GET":
        polls.append(login.accepts(r))
    if not login.accepts(r):
        return r.reply(401)
    if r.command == "POST":
        ends.append(time.monotonic() + 14)
        return r.reply(202, {"id": 7})
    r.reply(200, {"status": "succeeded" if time.monotonic() > ends[0] else "running"})


def main():
    first = login.file(more="oauth_scope = orders.write\n")
    with Cluster(Api(handle).url, credential=first) as c:
        c.must(
            "service", "set", "api", "--job-url", "/jobs/{id}", "--job-field", "status", "--job-committed", "succeeded"
        )
        root, token = c.agent()
        got = c.send(token, "POST", "/exports", "k1", b"{}")
        need(got.status == 202, f"the write got {got}")
        changed = SECRET if CONTROL else "orders-proxy" if "--client" in sys.argv else "orders.write"
        c.save("credential", first.replace(changed, changed + "-2"))
        ended = c.revoke(root, "35s")
        state = "acknowledged" if ended else "pending 20 s after the job ended"
        return not ended, f"the revoke is {state}; {polls.count(False)} of {len(polls)} polls had an expired token"


run(main)
