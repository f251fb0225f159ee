# mark: open
"""In observe mode, the API has a whole request without a token, and works on it for up to 20 s. The mode is then turned off.
--control first lets the request end."""

import threading

from rig import CONTROL, Api, Cluster, background, need, run

arrived, ended, late = threading.Event(), threading.Event(), []


def handle(r):
    arrived.set()
    late.append(ended.wait(20))
    r.reply(201)


def main():
    with Cluster(Api(handle).url) as c:
        c.must("service", "observe", "api", "on")
        call = background(c.send, None, "POST", "/orders", None, b"{}", timeout=60)
        need(arrived.wait(20), "the call did not arrive")
        if CONTROL:
            call.join()
        c.must("service", "observe", "api", "off")
        ended.set()
        call.join()
        return late[0], f"the call landed {'after' if late[0] else 'before'} the end of observe mode"


run(main)
