# mark: by-hand
"""Two services use OAuth, and the API ends its sessions early. Its 401 has no length, and ends only with its connection.
One agent meets that 401 with a HEAD, and then another root's agent writes. --control makes it a GET."""

import secrets
import time

from rig import CONTROL, Api, Cluster, Login, need, run

login = Login(lambda: secrets.token_hex(20))


def handle(r):
    if login.accepts(r):
        return r.reply(201, {})
    r.close_connection = True
    r.send_response(401)
    r.send_header("Connection", "close")
    r.end_headers()
    if r.command != "HEAD":
        r.wfile.write(b"{}")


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
        time.sleep(1.5)  # A proxy fetches at most one token a second.
        login.issued.clear()
        need(c.send(first, "GET" if CONTROL else "HEAD", "/orders").status == 401, "the API took the dead token")
        got = c.send(second, "POST", "/orders", "k3", b"{}")
        ended = c.revoke(root, "10s")
        return got.status != 201 or not ended, f"the other root's write got {got}, and its revoke is " + (
            "acknowledged" if ended else "pending"
        )


run(main)
