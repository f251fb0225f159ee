# mark: sometimes
"""Two services use OAuth, and one of a service's three nodes is paused. At another node, one agent asks for a path whose
401 ends only with its connection. Another root's agent then makes a plain read, for which the token is still good.
The guide lets that read wait a second. --control pauses no node."""

import os
import secrets
import signal
import time

from rig import CONTROL, Api, Cluster, Login, need, run

login = Login(lambda: secrets.token_hex(20))


def handle(r):
    if r.path != "/admin":
        return r.reply(200, {})
    r.close_connection = True
    r.send_response(401)
    r.send_header("Connection", "close")
    r.end_headers()
    r.wfile.write(b"{}")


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
        if not CONTROL:
            os.kill(c.sinks[2]["pid"], signal.SIGSTOP)
        time.sleep(5)
        waits = []
        for _ in range(5):
            time.sleep(3.5)
            need(c.send(curious, "GET", "/admin").status == 401, "the API gave no 401")
            began = time.monotonic()
            need(c.send(token, "GET", "/").status == 200, "the plain read failed")
            waits.append(time.monotonic() - began)
        return sorted(waits)[1] > 2.5, f"the other root's reads took {', '.join(f'{wait:.2f}' for wait in waits)} s"


run(main)
