# mark: fixed
"""In observe mode, the API has a whole request without a token, and works on it for up to 20 s. Meanwhile its service
is suspended. --control sends the request with a token."""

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
        call = background(c.send, c.agent()[1] if CONTROL else None, "POST", "/orders", None, b"{}", timeout=60)
        need(arrived.wait(20), "the call did not arrive")
        state = suspend(c, wait="60s")
        answered.set()
        call.join()
        return verdict(c, state, f"the call got {call.result}")


run(main)
