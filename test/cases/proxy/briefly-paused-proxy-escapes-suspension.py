# mark: fixed
"""In observe mode, the API works for up to 25 s on a request without a token that came through a node's proxy. That node
is paused for the first 5 s of the service's suspension. The caller waits, and gets its answer. --control pauses nothing."""

import os
import signal
import threading
import time

from rig import CONTROL, Api, Cluster, background, need, run

arrived, succeeded, late = threading.Event(), threading.Event(), []


def handle(r):
    arrived.set()
    late.append(succeeded.wait(25))
    r.reply(201)


def main():
    with Cluster(Api(handle).url) as c:
        c.must("service", "observe", "api", "on")
        call = background(c.send, None, "POST", "/orders", None, b"{}", timeout=60)
        need(arrived.wait(20), "the call did not arrive")
        if not CONTROL:
            os.kill(c.sinks[0]["pid"], signal.SIGSTOP)
            threading.Timer(5, os.kill, (c.sinks[0]["pid"], signal.SIGCONT)).start()
        began = time.monotonic()
        c.must("suspend", "--service", "api", "--reason", "a test", "--wait", "60s")
        took = time.monotonic() - began
        succeeded.set()
        call.join()
        need(call.result.status == 201, f"the call got {call.result}")
        when = "after" if late[0] else "before"
        return late[0], f"the suspension succeeded in {took:.1f} s; the call landed {when} that, and got {call.result}"


run(main)
