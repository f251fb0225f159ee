# mark: fixed
"""The API works for up to 15 s on a request without a token. Observe mode is turned off, and the service is then
suspended. The caller waits, and gets its answer. --control leaves the mode on."""

import threading

from rig import CONTROL, Api, Cluster, background, need, run

arrived, succeeded, late = threading.Event(), threading.Event(), []


def handle(r):
    arrived.set()
    late.append(succeeded.wait(15))
    r.reply(201)


def main():
    with Cluster(Api(handle).url) as c:
        c.must("service", "observe", "api", "on")
        call = background(c.send, None, "POST", "/orders", None, b"{}", timeout=60)
        need(arrived.wait(20), "the call did not arrive")
        if not CONTROL:
            c.must("service", "observe", "api", "off")
        c.must("suspend", "--service", "api", "--reason", "a test", "--wait", "60s")
        succeeded.set()
        call.join()
        return late[0], f"the call got {call.result}, and landed {'after' if late[0] else 'before'} the suspension"


run(main)
