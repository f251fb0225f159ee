# mark: fixed
"""Two services share an OAuth client. The API ends its sessions early, so an agent's write gets a 401. The agent repeats
the write three times, as a client library does. --control gives each service its own client."""

import secrets
import time

from rig import CONTROL, Api, Cluster, Login, need, run

login = Login(lambda: secrets.token_hex(20))


def main():
    api = Api(lambda r: r.reply(201 if login.accepts(r) else 401, {}))
    flags = ["--protect", "billing=" + api.url, "--credential-file", "billing=$DIR/billing"]
    c = Cluster(api.url, *flags, credential=login.file())
    c.save("billing", login.file("billing-proxy") if CONTROL else login.file())
    with c:
        _, token = c.agent()
        need(c.send(token, "POST", "/orders", "k1", b"{}").status == 201, "the service does not serve")
        time.sleep(3)
        login.issued.clear()
        got = [c.send(token, "POST", "/orders", "k2", b"{}") for _ in range(4)]
        return got[1].status != 201, f"the write and its repeats got {got}"


run(main)
