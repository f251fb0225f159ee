# mark: open
"""In observe mode, the API has a whole request without a token, and works on it for up to 20 s. Its caller hangs up, and
its service is then suspended. With --control the caller waits."""

import threading

from rig import CONTROL, Api, Cluster, background, need, run, wait_for

arrived, succeeded, late = threading.Event(), threading.Event(), []


def handle(r):
    arrived.set()
    late.append(succeeded.wait(20))
    r.reply(201)


def main():
    with Cluster(Api(handle).url) as c:
        c.must("service", "observe", "api", "on")
        call = background(c.send, None, "POST", "/orders", None, b"{}", timeout=60 if CONTROL else 3)
        need(arrived.wait(20), "the call did not arrive")
        if not CONTROL:
            call.join()
        if c.cli("suspend", "--service", "api", "--reason", "a test", "--wait", "30s").returncode == 0:
            succeeded.set()
        wait_for(lambda: late, 30, "the call did not land")
        return late[0], f"the call landed {'after' if late[0] else 'before'} the suspension's success"


run(main)
