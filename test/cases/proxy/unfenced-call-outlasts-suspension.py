# mark: fixed
"""In observe mode, the API has a whole request without a token, and works on it for up to 20 s. Meanwhile its service
is suspended. --control sends the request with a token."""

import threading

from rig import CONTROL, Api, Cluster, background, need, run

arrived, succeeded, late = threading.Event(), threading.Event(), []


def handle(r):
    arrived.set()
    late.append(succeeded.wait(20))
    r.reply(201)


def main():
    with Cluster(Api(handle).url) as c:
        c.must("service", "observe", "api", "on")
        call = background(c.send, c.agent()[1] if CONTROL else None, "POST", "/orders", None, b"{}", timeout=60)
        need(arrived.wait(20), "the call did not arrive")
        c.must("suspend", "--service", "api", "--reason", "a test", "--wait", "60s")
        succeeded.set()
        call.join()
        return late[0], f"the call got {call.result}, and landed {'after' if late[0] else 'before'} the suspension"


run(main)
