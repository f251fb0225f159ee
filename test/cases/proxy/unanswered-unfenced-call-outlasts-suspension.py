# mark: fixed
"""In observe mode, the API has a whole request without a token, and works on it for up to 20 s. Its caller hangs up, and
its service is then suspended. With --control the caller waits."""

import threading

from observed import suspend, verdict
from rig import CONTROL, Api, Cluster, background, need, run

arrived, answered = threading.Event(), threading.Event()


def handle(r):
    arrived.set()
    answered.wait(20)
    r.reply(201)


def main():
    with Cluster(Api(handle).url) as c:
        c.must("service", "observe", "api", "on")
        call = background(c.send, None, "POST", "/orders", None, b"{}", timeout=60 if CONTROL else 3)
        need(arrived.wait(20), "the call did not arrive")
        if not CONTROL:
            call.join()
        state = suspend(c)
        answered.set()
        return verdict(c, state)


run(main)
