# mark: fixed
"""No fault. Two services share an OAuth client at one API, with different scopes, so their tokens differ in length.
The API lists its sessions' tokens, bare and exact. An agent uses one after its revoke. --control gives both one scope.
With --mark they have one scope, and each token has a "!"."""

import secrets
import sys
import time
import urllib.parse

from rig import CONTROL, Api, Cluster, Login, fetch, need, run

MARK = "--mark" in sys.argv
sessions, orders = set(), []


class ScopedLogin(Login):
    def handle(self, r):
        self.scope = urllib.parse.parse_qs(r.body)[b"scope"][0]
        super().handle(r)


login = ScopedLogin(lambda: secrets.token_hex(20) + "!" * (MARK and not CONTROL) + login.scope.hex())


def handle(r):
    if not login.accepts(r):
        return r.reply(401)
    sessions.add(r.headers["Authorization"].removeprefix("Bearer "))
    if r.command == "POST":
        orders.append(r.path)
    r.reply(200, [{"token": s} for s in sessions] if r.path == "/sessions" else {})


def main():
    api = Api(handle)
    flags = ["--protect", "billing=" + api.url, "--credential-file", "billing=$DIR/billing"]
    c = Cluster(api.url, *flags, credential=login.file(more="oauth_scope = read\n"))
    c.save("billing", login.file(more=f"oauth_scope = {'read' if CONTROL or MARK else 'write'}\n"))
    with c:
        root, token = c.agent()
        parent = c.must("root", "create", "other", "--service", "billing")
        other = c.must("spawn", "agent", "--service", "billing", "--token", parent)
        got = c.send(other, "GET", "/invoices", headers={"Host": "billing.localhost"}, node=3)
        need(got.status == 200, f"the other service's read got {got}")
        time.sleep(2)
        got = c.send(token, "GET", "/sessions")
        need(got.status in (200, 424), f"the read got {got}")
        seen = [s for s in sessions if s.encode() in got.body]
        need(c.revoke(root, "20s"), "the revoke is pending")
        for stolen in seen:
            fetch(api.url, "POST", "/orders", b"{}", {"Authorization": "Bearer " + stolen})
        return bool(seen), f"the read got {got} with {len(seen)} valid token; {len(orders)} order after the revoke"


run(main)
