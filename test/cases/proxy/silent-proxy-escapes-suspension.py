# mark: open
"""In observe mode, the API works for up to 50 s on a request without a token that came through a node's proxy. That node
is paused throughout the service's suspension. The caller waits, and gets its answer. --control pauses nothing."""

import os
import signal
import threading
import time

from rig import CONTROL, Api, Cluster, background, need, run

arrived, succeeded, late = threading.Event(), threading.Event(), []


def handle(r):
    arrived.set()
    late.append(succeeded.wait(50))
    r.reply(201)


def main():
    with Cluster(Api(handle).url) as c:
        c.must("service", "observe", "api", "on")
        call = background(c.send, None, "POST", "/orders", None, b"{}", timeout=120)
        need(arrived.wait(20), "the call did not arrive")
        if not CONTROL:
            os.kill(c.sinks[0]["pid"], signal.SIGSTOP)
        began = time.monotonic()
        done = c.cli("suspend", "--service", "api", "--reason", "a test", "--wait", "70s")
        took = time.monotonic() - began
        if done.returncode == 0:
            succeeded.set()
        os.kill(c.sinks[0]["pid"], signal.SIGCONT)
        need(done.returncode in (0, 3), done.said)
        call.join()
        need(call.result.status == 201, f"the call got {call.result}")
        when = "after" if late[0] else "before"
        return late[0], f"suspend exited {done.returncode} in {took:.1f} s; the call landed {when} that"


run(main)
