# mark: fixed
"""In observe mode, an edge is killed during a request without a token, and is restarted. The service's suspension must
not wait for that request. --control lets the edge finish the request and stop."""

import signal
import threading
import time

from observed import suspend, verdict
from rig import CONTROL, Api, Cluster, background, need, run

arrived = threading.Event()


def handle(r):
    arrived.set()
    time.sleep(2)
    r.reply(201)


def main():
    with Cluster(Api(handle).url) as c:
        c.must("service", "observe", "api", "on")
        background(c.send, None, "POST", "/orders", None, b"{}", node=3)
        need(arrived.wait(20), "the call did not arrive")
        c.stop(c.edges[0], signal.SIGTERM if CONTROL else signal.SIGKILL)
        c.start(c.edges[0])
        return verdict(c, suspend(c, wait="80s"))


run(main)
