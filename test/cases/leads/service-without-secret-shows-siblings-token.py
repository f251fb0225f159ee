# mark: open
"""No fault. Two services stand before one API, whose log quotes OAuth tokens. One has no credential, and its agent reads
the log. --control gives that service a fixed key."""

import secrets

from proxyrig import CONTROL, Api, Cluster, Login, need, run

login = Login(lambda: secrets.token_hex(20))
quoted = []


def handle(r):
    if r.path == "/invoices":
        quoted.append(r.headers["Authorization"].removeprefix("Bearer "))
    r.reply(200, quoted if r.path == "/log" else {})


def main():
    api = Api(handle)
    flags = ["--protect", "billing=" + api.url, "--credential-file", "billing=$DIR/billing"]
    c = Cluster(api.url, *flags, credential="X-Api-Key: only-the-proxy-knows-4567\n" if CONTROL else "Accept: */*\n")
    c.save("billing", login.file("billing-proxy"))
    with c:
        parent = c.must("root", "create", "other", "--service", "billing")
        other = c.must("spawn", "agent", "--service", "billing", "--token", parent)
        got = c.send(other, "GET", "/invoices", headers={"Host": "billing.localhost"}, node=3)
        need(got.status == 200, f"the other service's read got {got}")
        got = c.send(c.agent()[1], "GET", "/log")
        need(got.status in (200, 424), f"the read got {got}")
        return quoted[0].encode() in got.body, f"the read of the other service's token got {got}"


run(main)
