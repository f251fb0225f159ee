# mark: fixed
"""In observe mode, a POST without a token is answered with an endless stream, and nothing is declared about it. The stream
must outlast the proxy's timeout, and a suspension must then break it off. --control ends the stream."""

import contextlib
import threading
import time

from observed import ALL, suspend, verdict
from rig import CONTROL, Api, Cluster, background, need, run

outlasted, ended = threading.Event(), threading.Event()


def handle(r):
    r.send_response(200)
    r.send_header("Content-Type", "text/event-stream")
    r.send_header("Connection", "close")
    r.end_headers()
    with contextlib.suppress(OSError):
        for second in range(11 if CONTROL else 170):
            r.wfile.write(b": ping\n\n")
            if second == 10:
                outlasted.set()
            time.sleep(1)
    ended.set()


def main():
    with Cluster(Api(handle).url) as c:
        c.must("service", "set", "api", "--timeout", "4s")
        c.must("service", "observe", "api", "on")
        background(c.send, None, "POST", "/subscribe", timeout=120)
        need(outlasted.wait(40), "the stream did not outlast the timeout")
        state = suspend(c, ALL)
        flows = not ended.wait(15)
        return verdict(c, state, f"the stream flows on: {flows}", flows)


run(main)
