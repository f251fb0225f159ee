# mark: fixed
"""A service in observe mode has never had a credential. A caller without a token has a write under way at an edge, when two
of the three sinks are paused. --control pauses none."""

import os
import signal
import time

from rig import CONTROL, Api, Cluster, background, need, run, wait_for


def handle(r):
    time.sleep(3)
    r.reply(201, {"id": 1})


def main():
    api = Api(handle)
    with Cluster(api.url, credential=None) as c:
        c.must("service", "observe", "api", "on")
        write = background(c.send, None, "POST", "/orders", body=b"{}", node=3, timeout=40)
        wait_for(lambda: api.seen, 10, "the write did not pass")
        for node in [] if CONTROL else c.sinks[:2]:
            os.kill(node["pid"], signal.SIGSTOP)
        write.join()
        need(write.result.status in (201, 424), f"the write got {write.result}")
        return write.result.status == 424, f"the API made the order, and its caller got {write.result}"


run(main)
