# mark: fixed
"""In observe mode, a POST without a token is answered with an endless stream, and nothing is declared about it. The stream
must outlast the proxy's timeout, and a suspension must then break it off and succeed. --control ends the stream."""

import contextlib
import threading
import time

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
        done = c.cli("suspend", "--all", "--reason", "a test", "--wait", "30s")
        need(done.returncode in (0, 3), done.said)
        flows = not ended.wait(15)
        return done.returncode == 3 or flows, f"suspend exited {done.returncode}; the stream flows on: {flows}"


run(main)
