# mark: by-hand
"""Two services use OAuth, and the token endpoint takes 0.4 s. The API ends its sessions early, and its 401 has a length.
One agent meets that 401. Once the endpoint has given the next token, another root's agent writes.
--control has the endpoint answer at once."""

import secrets
import time

from rig import CONTROL, Api, Cluster, Login, background, need, run, wait_for


def make():
    time.sleep(0 if CONTROL else 0.4)
    return secrets.token_hex(20)


login = Login(make)


def handle(r):
    if login.accepts(r):
        return r.reply(201, {})
    r.reply(401, {})


def main():
    api = Api(handle)
    flags = ["--protect", "billing=" + api.url, "--credential-file", "billing=$DIR/billing"]
    c = Cluster(api.url, *flags, credential=login.file())
    c.save("billing", login.file("billing-proxy"))
    with c:
        (_, first), (root, second) = c.agent(), c.agent()
        parent = c.must("root", "create", "other", "--service", "billing")
        other = c.must("spawn", "agent", "--service", "billing", "--token", parent)
        need(c.send(other, "GET", "/", headers={"Host": "billing.localhost"}, node=3).status == 201, "billing is down")
        need(c.send(first, "POST", "/orders", "k1", b"{}").status == 201, "the service does not serve")
        time.sleep(1.5)
        login.issued.clear()
        need(c.send(first, "POST", "/orders", "k2", b"{}").status == 401, "the API took the dead token")
        background(c.send, first, "GET", "/orders")
        wait_for(lambda: login.issued, 5, "no token was fetched")
        time.sleep(0.2)
        got = c.send(second, "POST", "/orders", "k3", b"{}")
        ended = c.revoke(root, "10s")
        return got.status != 201 or not ended, f"the other root's write got {got}, and its revoke is " + (
            "acknowledged" if ended else "pending"
        )


run(main)
