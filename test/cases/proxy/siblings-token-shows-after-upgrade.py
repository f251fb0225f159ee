# mark: fixed
"""No fault. Two services stand before one API, whose log quotes each request's Authorization. They share an OAuth client,
as 0.6.0 allowed, and the cluster is upgraded. With --own-clients it is new, and each service has its own client.
An agent of the one reads the log, and uses a token from it after its revoke. --control leaves the other unused."""

import os
import secrets
import sys

from rig import CONTROL, Api, Cluster, Login, fetch, need, run

OWN = "--own-clients" in sys.argv
login = Login(lambda: secrets.token_hex(20))
quoted, orders = set(), []


def handle(r):
    if not login.accepts(r):
        return r.reply(401)
    quoted.add(r.headers["Authorization"])
    if r.command == "POST":
        orders.append(r.path)
    r.reply(200, [{"authorization": q} for q in quoted] if r.path == "/log" else {})


def main():
    api = Api(handle)
    flags = ["--protect", "billing=" + api.url, "--credential-file", "billing=$DIR/billing"]
    c = Cluster(api.url, *flags, credential=login.file())
    c.save("billing", login.file("billing-proxy") if OWN else login.file())
    new = c.program
    if not OWN:
        c.program = os.environ["ROOTFENCE_0_6"]

    def shown():
        answers = [c.send(token, "GET", "/log", node=door) for door in range(len(c.doors))]
        need(all(a.status in (200, 424, 503) for a in answers), f"the reads got {answers}")
        return [q for q in quoted if any(q.encode() in a.body for a in answers)]

    with c:
        c.nodes = list({n["pid"]: n for n in c.nodes}.values())  # A shared sink is listed for each service.
        root, token = c.agent()
        if not CONTROL:
            parent = c.must("root", "create", "other", "--service", "billing")
            other = c.must("spawn", "agent", "--service", "billing", "--token", parent)
            got = c.send(other, "GET", "/invoices", headers={"Host": "billing.localhost"}, node=3)
            need(got.status == 200, f"the other service's read got {got}")
        if not OWN:
            need(not shown(), "the old release shows a token too")
            c.upgrade_from_below_version_7(new)
        seen = shown()
        need(c.revoke(root, "20s"), "the revoke is pending")
        for header in seen[:1]:
            fetch(api.url, "POST", "/orders", b"{}", {"Authorization": header})
        saw = f"the agent read {len(seen)} of {len(quoted)} valid tokens"
        return bool(seen), f"{saw}, and made {len(orders)} order after its revoke was acknowledged"


run(main)
