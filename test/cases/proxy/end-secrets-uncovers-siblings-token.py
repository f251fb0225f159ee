# mark: fixed
"""No fault. Two services with OAuth stand before one API, whose log quotes tokens. The owner of one replaces its client's
secret, and runs `service end-secrets` for the former one. That service goes on sending its present token. An agent of the
other reads the log, and uses that token after its revoke. --control leaves `end-secrets` out."""

import secrets
import time

from rig import CONTROL, SECRET, Api, Cluster, Login, fetch, need, run

login, sent, orders = Login(lambda: secrets.token_hex(20)), [], []


def handle(r):
    if not login.accepts(r):
        return r.reply(401)
    if r.path == "/invoices":
        sent.append(r.headers["Authorization"])
    if r.command == "POST":
        orders.append(r.path)
    r.reply(200, {"authorization": sent[-1]} if r.path == "/log" else {})


def main():
    api = Api(handle)
    flags = ["--protect", "billing=" + api.url, "--credential-file", "billing=$DIR/billing"]
    c = Cluster(api.url, *flags, credential=login.file())
    c.save("billing", login.file("billing-proxy"))

    def bill():
        got = c.send(other, "GET", "/invoices", headers={"Host": "billing.localhost"}, node=3)
        need(got.status == 200, f"the other service's read got {got}")

    with c:
        root, token = c.agent()
        parent = c.must("root", "create", "other", "--service", "billing")
        other = c.must("spawn", "agent", "--service", "billing", "--token", parent)
        bill()
        c.save("billing", login.file("billing-proxy").replace(SECRET, "the-next-secret-of-billing"))
        time.sleep(3)
        bill()
        need(sent[0] != sent[-1], "the new secret brought no new token")
        del login.issued[sent[0].removeprefix("Bearer ")]
        if not CONTROL:
            c.must("service", "end-secrets", "billing")
        time.sleep(3)
        bill()
        time.sleep(2)
        got = c.send(token, "GET", "/log")
        need(got.status in (200, 424), f"the read got {got}")
        shown = sent[-1].encode() in got.body
        need(c.revoke(root, "20s"), "the revoke is pending")
        if shown:
            fetch(api.url, "POST", "/orders", b"{}", {"Authorization": sent[-1]})
        return shown, f"the read got {got} with {int(shown)} valid token; {len(orders)} order after the revoke"


run(main)
