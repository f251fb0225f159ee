# mark: fixed
"""No fault. Two services share an OAuth client, and an agent of one long-polls the API's log at an edge. That quotes the other's
Authorization. The first service's token expires meanwhile, and its next call has it renewed. --control makes no such call."""

import secrets
import threading
import time

from rig import CONTROL, Api, Cluster, Login, background, need, run

theirs, due = [], threading.Event()


class ScopedLogin(Login):
    def handle(self, r):
        token, life = self.make(), 6 if b"brief" in r.body else 3600
        self.issued[token] = ("", time.monotonic() + life)
        answer = {"access_token": token, "token_type": "Bearer", "expires_in": life}
        r.reply(200, answer, {"Content-Type": "application/json"})


login = ScopedLogin(lambda: secrets.token_hex(20))


def handle(r):
    if r.path == "/invoices":
        theirs.append(r.headers["Authorization"].encode())
    if r.path != "/log":
        return r.reply(200 if login.accepts(r) else 401, {})
    due.wait(30)
    r.reply(200, [{"authorization": theirs[0].decode()}])


def main():
    api = Api(handle)
    flags = ["--protect", "billing=" + api.url, "--credential-file", "billing=$DIR/billing"]
    c = Cluster(api.url, *flags, credential=login.file(more="oauth_scope = brief\n"))
    c.save("billing", login.file())
    with c:
        _, token = c.agent()
        parent = c.must("root", "create", "other", "--service", "billing")
        other = c.must("spawn", "agent", "--service", "billing", "--token", parent)
        got = c.send(other, "GET", "/invoices", headers={"Host": "billing.localhost"}, node=3)
        need(got.status == 200, f"the other service's read got {got}")
        read = background(c.send, token, "GET", "/log", node=3, timeout=40)
        time.sleep(9)
        if not CONTROL:
            background(c.send, token, "GET", "/", node=3)
        time.sleep(0.5)
        due.set()
        read.join()
        need(read.result.status in (200, 424), f"the read got {read.result}")
        shown = theirs[0] in read.result.body
        return shown, f"the read got {read.result}, with {'the' if shown else 'no'} valid token of the other service"


run(main)
