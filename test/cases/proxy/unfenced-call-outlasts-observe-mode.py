# mark: fixed
"""In observe mode, the API has a whole request without a token, and works on it for up to 20 s. The mode is then turned off.
That must not pass for the request's end, and a word that came too early must not count. --control first lets the request end."""

import threading

from observed import CONFIRM, suspend, verdict
from rig import CONTROL, Api, Cluster, background, need, run

arrived, ended = threading.Event(), threading.Event()


def handle(r):
    arrived.set()
    ended.wait(20)
    r.reply(201)


def main():
    with Cluster(Api(handle).url) as c:
        c.must("service", "observe", "api", "on")
        call = background(c.send, None, "POST", "/orders", None, b"{}", timeout=60)
        need(arrived.wait(20), "the call did not arrive")
        if CONTROL:
            call.join()
        early = c.cli(*CONFIRM).returncode
        warns = "may still land" in c.must("service", "observe", "api", "off")
        state = suspend(c)
        ended.set()
        call.join()
        return verdict(
            c, state, f"the early word exited {early}; the mode's end warned: {warns}", not (early and warns)
        )


run(main)
