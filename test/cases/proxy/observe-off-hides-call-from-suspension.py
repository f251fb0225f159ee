# mark: fixed
"""The API works for up to 15 s on a request without a token. Observe mode is turned off, and the service is then
suspended. The caller waits, and gets its answer. --control leaves the mode on."""

import threading

from observed import suspend, verdict
from rig import CONTROL, Api, Cluster, background, need, run

arrived, answered = threading.Event(), threading.Event()


def handle(r):
    arrived.set()
    answered.wait(15)
    r.reply(201)


def main():
    with Cluster(Api(handle).url) as c:
        c.must("service", "observe", "api", "on")
        call = background(c.send, None, "POST", "/orders", None, b"{}", timeout=60)
        need(arrived.wait(20), "the call did not arrive")
        if not CONTROL:
            c.must("service", "observe", "api", "off")
        state = suspend(c, wait="60s")
        answered.set()
        call.join()
        return verdict(c, state, f"the call got {call.result}")


run(main)
