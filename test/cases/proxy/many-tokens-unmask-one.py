# mark: fixed
"""An agent provokes 401s at each of three nodes and three edges, so that each fetches 8 OAuth tokens. It then reads
the API's log of requests, and uses a token from it after its revoke. --control provokes no 401."""

import secrets
import time

from rig import CONTROL, Api, Cluster, Login, fetch, need, run

login = Login(lambda: secrets.token_hex(20))
quoted, orders = [], []


def handle(r):
    if not login.accepts(r):
        return r.reply(401)
    if (token := r.headers["Authorization"][7:]) not in quoted:
        quoted.append(token)
    if r.path == "/admin":
        return r.reply(401, {"error": "this token lacks the scope admin"})
    if r.command == "POST":
        orders.append(r.path)
    r.reply(200, {"recentTokens": quoted if r.path == "/log" else []})


def main():
    api = Api(handle)
    with Cluster(api.url, "--edges", "3", credential=login.file()) as c:
        root, token = c.agent()
        for _ in range(10):
            for door in range(len(c.doors)):
                c.send(token, "GET", "/orders" if CONTROL else "/admin", node=door)
            time.sleep(1.1)
        answers = [c.send(token, "GET", "/log", node=door) for door in range(len(c.doors))]
        need(all(a.status in (200, 424, 503) for a in answers), f"the reads got {answers}")
        shown = [t for t in quoted if any(t.encode() in a.body for a in answers)]
        need(c.revoke(root), "the revoke is pending")
        for stolen in shown[:1]:
            fetch(api.url, "POST", "/orders", b"{}", {"Authorization": "Bearer " + stolen})
        saw = f"the agent read {len(shown)} of {len(quoted)} valid tokens"
        return bool(shown), f"{saw}, and made {len(orders)} order after its revoke was acknowledged"


run(main)
