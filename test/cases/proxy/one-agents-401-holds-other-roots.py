# mark: by-hand
"""No fault. Two services use OAuth. One agent asks for a path that the API answers with 401, and another root's agent then
makes a plain read, for which the token is still good. --control has the API answer 403."""

import secrets
import time

from rig import CONTROL, Api, Cluster, Login, need, run

login = Login(lambda: secrets.token_hex(20))


def handle(r):
    r.reply((403 if CONTROL else 401) if r.path == "/admin" else 200, {})


def main():
    api = Api(handle)
    flags = ["--protect", "billing=" + api.url, "--credential-file", "billing=$DIR/billing"]
    c = Cluster(api.url, *flags, credential=login.file())
    c.save("billing", login.file("billing-proxy"))
    with c:
        (_, curious), (_, token) = c.agent(), c.agent()
        parent = c.must("root", "create", "other", "--service", "billing")
        other = c.must("spawn", "agent", "--service", "billing", "--token", parent)
        need(c.send(other, "GET", "/", headers={"Host": "billing.localhost"}, node=3).status == 200, "billing is down")
        need(c.send(token, "GET", "/").status == 200, "the service does not serve")
        waits = []
        for _ in range(6):
            time.sleep(1.2)
            c.send(curious, "GET", "/admin")
            began = time.monotonic()
            need(c.send(token, "GET", "/").status == 200, "the plain read failed")
            waits.append(time.monotonic() - began)
        return sorted(waits)[1] > 1, f"the other root's reads took {', '.join(f'{wait:.2f}' for wait in waits)} s"


run(main)
