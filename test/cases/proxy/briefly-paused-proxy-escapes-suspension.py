# mark: fixed
"""In observe mode, the API works for up to 25 s on a request without a token that came through a node's proxy. That node
is paused for the first 5 s of the service's suspension. The caller waits, and gets its answer. --control pauses nothing."""

import os
import signal
import threading

from observed import suspend, verdict
from rig import CONTROL, Api, Cluster, background, need, run

arrived, answered = threading.Event(), threading.Event()


def handle(r):
    arrived.set()
    answered.wait(25)
    r.reply(201)


def main():
    with Cluster(Api(handle).url) as c:
        c.must("service", "observe", "api", "on")
        call = background(c.send, None, "POST", "/orders", None, b"{}", timeout=60)
        need(arrived.wait(20), "the call did not arrive")
        if not CONTROL:
            os.kill(c.sinks[0]["pid"], signal.SIGSTOP)
            threading.Timer(5, os.kill, (c.sinks[0]["pid"], signal.SIGCONT)).start()
        state = suspend(c, wait="60s")
        answered.set()
        call.join()
        need(call.result.status == 201, f"the call got {call.result}")
        return verdict(c, state)


run(main)
