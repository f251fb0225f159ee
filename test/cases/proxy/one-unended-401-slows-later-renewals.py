# mark: by-hand
"""No fault. Two services use OAuth, and the token endpoint gives a client the same token while that is valid. One agent
gets a single 401 that ends only with its connection. Later it gets ordinary 401s, which have a length, and after each
another root's agent makes a plain read. --control gives the first 401 a length too."""

import secrets
import time

from rig import CONTROL, Api, Cluster, Login, need, run

TOKEN = secrets.token_hex(20)
login, billing = Login(lambda: TOKEN), Login(lambda: secrets.token_hex(20))


def handle(r):
    if r.path != "/legacy" or CONTROL:
        return r.reply(200 if r.path == "/" else 401, {})
    r.close_connection = True
    r.send_response(401)
    r.send_header("Connection", "close")
    r.end_headers()
    r.wfile.write(b"{}")


def main():
    api = Api(handle)
    flags = ["--protect", "billing=" + api.url, "--credential-file", "billing=$DIR/billing"]
    c = Cluster(api.url, *flags, credential=login.file())
    c.save("billing", billing.file("billing-proxy"))
    with c:
        (_, curious), (_, token) = c.agent(), c.agent()
        parent = c.must("root", "create", "other", "--service", "billing")
        other = c.must("spawn", "agent", "--service", "billing", "--token", parent)
        need(c.send(other, "GET", "/", headers={"Host": "billing.localhost"}, node=3).status == 200, "billing is down")
        need(c.send(token, "GET", "/").status == 200, "the service does not serve")
        waits = []
        for path in ["/legacy"] + ["/admin"] * 10:
            time.sleep(1.2)
            need(c.send(curious, "GET", path).status == 401, "the API gave no 401")
            began = time.monotonic()
            need(c.send(token, "GET", "/").status == 200, "the plain read failed")
            waits.append(time.monotonic() - began)
        took = ", ".join(f"{wait:.2f}" for wait in waits[1:])
        return sorted(waits[1:])[2] > 1, f"after the 401s with a length, the other root's reads took {took} s"


run(main)
