# mark: open
"""An edge starts while its predecessor drains, and takes a call. It is killed during that call, after the predecessor has
exited, and is restarted with the same dataDir. --control sends the call only after that exit."""

import os
import signal
import threading
import time

from rig import CONTROL, Api, Cluster, background, fetch, need, run, wait_for

arrived, may_end = threading.Semaphore(0), {"/first": threading.Event(), "/second": threading.Event()}


def handle(r):
    arrived.release()
    may_end[r.path].wait(19)
    r.reply(201, {})


def main():
    with Cluster(Api(handle).url, "--finished-within", "api=20s") as c:
        edge = c.edges[0]
        root, token = c.agent()

        def readiness():
            return fetch(edge["url"], "GET", "/readyz", timeout=1).status

        def begin(path):
            call = background(c.send, token, "POST", path, path[1:], b"{}", node=3, timeout=60)
            need(arrived.acquire(timeout=20), f"{path} did not arrive")
            return call

        first = begin("/first")
        os.kill(edge["pid"], signal.SIGTERM)
        wait_for(lambda: readiness() == 0, 10, "the port stays open")
        c.start(edge, wait=False)
        wait_for(lambda: readiness() == 200, 20, "the successor is not ready")
        if not CONTROL:
            begin("/second")
        may_end["/first"].set()
        first.join()
        time.sleep(4)
        if CONTROL:
            begin("/second")
        c.stop(edge, signal.SIGKILL)
        may_end["/second"].set()
        c.start(edge)
        ended = c.revoke(root, "50s")
        return not ended, f"with a declared time of 20 s, the revoke is {'acknowledged' if ended else 'pending'}"


run(main)
