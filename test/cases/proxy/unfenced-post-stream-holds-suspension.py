# mark: fixed
"""In observe mode, a POST without a token is answered with 200 and a stream of events that never ends, as a subscription
is. The service's suspension must come to an end. --control subscribes with a GET."""

import threading
import time

from observed import ALL, suspend, verdict
from rig import CONTROL, Api, Cluster, background, need, run

arrived = threading.Event()


def handle(r):
    r.send_response(200)
    r.send_header("Content-Type", "text/event-stream")
    r.send_header("Connection", "close")
    r.end_headers()
    arrived.set()
    while True:
        r.wfile.write(b": ping\n\n")
        time.sleep(1)


def main():
    with Cluster(Api(handle).url) as c:
        c.must("service", "declare", "api", "--no-effects", "POST /subscribe", "--finished-within", "2s")
        c.must("service", "observe", "api", "on")
        background(c.send, None, "GET" if CONTROL else "POST", "/subscribe", timeout=120)
        need(arrived.wait(20), "the call did not arrive")
        state = suspend(c, ALL, "40s")
        permits = c.must("permit", "list", "--json").splitlines()
        return verdict(c, state, f"{len(permits)} permits are to settle")


run(main)
