# mark: fixed
"""At a service with OAuth, the authority's nodes pause while the API prepares a 307 to a plain path.
--control has the API answer 201 at that moment."""

import os
import secrets
import signal
import threading
import time

from rig import CONTROL, Api, Cluster, Login, background, need, run

arrived = threading.Event()


def handle(r):
    if r.path == "/orders":
        arrived.set()
        time.sleep(2)
    if r.path == "/orders" and not CONTROL:
        return r.reply(307, b"", {"Location": "/orders/"})
    r.reply(201, {})


def main():
    with Cluster(Api(handle).url, credential=Login(lambda: secrets.token_hex(20)).file()) as c:
        _, token = c.agent()
        call = background(c.send, token, "POST", "/orders", "k1", b"{}", timeout=60)
        need(arrived.wait(20), "the call did not arrive")
        paused = [n["pid"] for n in c.nodes if n["role"] == "authority"][:2]
        for pid in paused:
            os.kill(pid, signal.SIGSTOP)
        call.join(25)
        for pid in paused:
            os.kill(pid, signal.SIGCONT)
        call.join()
        need(call.result.status, "the call got no answer")
        detail = call.result.body.decode().partition('"detail":"')[2][:170]
        return call.result.status == 403, f"the call got {call.result}: {detail}"


run(main)
