# mark: fixed
"""In observe mode, an edge is killed during a request without a token, and is restarted. The service's suspension should
then take a minute, and is given 80 s. --control lets the edge finish the request and stop."""

import signal
import threading
import time

from rig import CONTROL, Api, Cluster, background, need, run

arrived = threading.Event()


def handle(r):
    arrived.set()
    time.sleep(2)
    r.reply(201)


def main():
    with Cluster(Api(handle).url) as c:

        def suspend(wait):
            began = time.monotonic()
            done = c.cli("suspend", "--service", "api", "--reason", "a test", "--wait", wait)
            need(done.returncode in (0, 3), done.said)
            return done.returncode, f"exited {done.returncode} after {time.monotonic() - began:.0f} s"

        c.must("service", "observe", "api", "on")
        background(c.send, None, "POST", "/orders", None, b"{}", node=3)
        need(arrived.wait(20), "the call did not arrive")
        c.stop(c.edges[0], signal.SIGTERM if CONTROL else signal.SIGKILL)
        c.start(c.edges[0])
        status, first = suspend("80s")
        return status != 0, f"suspend {first}; the same command then {suspend('5s')[1]}"


run(main)
