# mark: fixed
"""An edge is told to stop during a call of 8 s, and its successor starts as soon as the port is free. Much later that one
is killed during a call, and is restarted with the same dataDir. --control lets the first edge exit before the next."""

import os
import signal
import threading
import time

from rig import CONTROL, Api, Cluster, background, fetch, need, run, wait_for

arrived = threading.Semaphore(0)


def handle(r):
    arrived.release()
    time.sleep(8)
    r.reply(201, {})


def main():
    with Cluster(Api(handle).url, "--finished-within", "api=9s") as c:
        edge = c.edges[0]

        def is_ready():
            return fetch(edge["url"], "GET", "/readyz", timeout=1).status == 200

        root, token = c.agent()
        first = background(c.send, token, "POST", "/orders", "k1", b"{}", node=3)
        need(arrived.acquire(timeout=20), "the first call did not arrive")
        if CONTROL:
            c.stop(edge)
        else:
            os.kill(edge["pid"], signal.SIGTERM)
            wait_for(lambda: fetch(edge["url"], "GET", "/readyz", timeout=1).status == 0, 10, "the port stays open")
        successor = c.start(edge, wait=False)
        first.join()
        need(first.result.status == 201, f"the first call got {first.result}")
        time.sleep(10)
        if successor.poll() is not None:  # It may refuse to start beside its predecessor.
            c.start(edge)
        wait_for(is_ready, 20, "the successor is not ready")
        status = c.cli("edge", "status").returncode
        background(c.send, token, "POST", "/orders", "k2", b"{}", node=3)
        need(arrived.acquire(timeout=20), "the second call did not arrive")
        c.stop(edge, signal.SIGKILL)
        c.start(edge)
        ended = c.revoke(root, "45s")
        state = "acknowledged" if ended else "pending after 45 s"
        return not ended, f"edge status exited {status}; with a declared time of 9 s, the revoke is {state}"


run(main)
