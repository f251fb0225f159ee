# mark: fixed
"""No fault. Two services stand before one API, with the same credential file, which has an OAuth client. An agent of
the one reads the API's log of requests, and uses a token from it after its revoke. --control leaves the other unused,
and gives it no credential. With --base64 the log has the tokens in that encoding.
With --uneven each token is longer than the last.
"""

import base64
import itertools
import secrets
import sys
import time

from proxyrig import CONTROL, Api, Cluster, Login, fetch, need, run

sizes = itertools.count(20, 1 if "--uneven" in sys.argv else 0)
login = Login(lambda: secrets.token_hex(next(sizes)))
quoted, orders = [], []


def spelt(token):
    return base64.b64encode(token.encode()).decode() if "--base64" in sys.argv else token


def handle(r):
    if not login.accepts(r):
        return r.reply(401)
    if (token := r.headers["Authorization"][7:]) not in quoted:
        quoted.append(token)
    if r.command == "POST":
        orders.append(r.path)
    r.reply(200, {"recentTokens": [spelt(t) for t in quoted] if r.path == "/log" else []})


def main():
    api = Api(handle)
    flags = ["--protect", "billing=" + api.url] + ([] if CONTROL else ["--credential-file", "billing=$DIR/credential"])
    with Cluster(api.url, *flags, credential=login.file()) as c:
        root, token = c.agent()
        if not CONTROL:
            parent = c.must("root", "create", "other", "--service", "billing")
            other = c.must("spawn", "agent", "--service", "billing", "--token", parent)
            got = c.send(other, "GET", "/invoices", headers={"Host": "billing.localhost"}, node=3)
            need(got.status == 200, f"the other service's read got {got}")
        for door in range(len(c.doors)):
            c.send(token, "GET", "/orders", node=door)
        time.sleep(5)
        answers = [c.send(token, "GET", "/log", node=door) for door in range(len(c.doors))]
        need(all(a.status in (200, 424, 503) for a in answers), f"the reads got {answers}")
        need(quoted, "neither service got a token")
        shown = [t for t in quoted if any(spelt(t).encode() in a.body for a in answers)]
        need(c.revoke(root), "the revoke is pending")
        for seen in shown[:1]:
            fetch(api.url, "POST", "/orders", b"{}", {"Authorization": "Bearer " + seen})
        saw = f"the agent read {len(shown)} of {len(quoted)} valid tokens"
        return bool(shown), f"{saw}, and made {len(orders)} order after its revoke was acknowledged"


run(main)
