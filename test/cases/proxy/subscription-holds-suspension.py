# mark: fixed
"""An agent listens to a stream of events, at a service whose reads are declared to have no effects. The operator
suspends all services, or with --root the agent's root. --control revokes the root, and --stop stops its carrier."""

import contextlib
import sys
import threading
import time

from rig import CONTROL, Api, Cluster, background, need, run

flowing = threading.Event()


def handle(r):
    r.close_connection = True
    with contextlib.suppress(OSError):
        r.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nTransfer-Encoding: chunked\r\n\r\n")
        for _ in range(170):
            r.wfile.write(b"8\r\n: ping\n\n\r\n")
            flowing.set()
            time.sleep(1)


def main():
    with Cluster(Api(handle).url, "--reads-have-no-effects", "api") as c:
        root, token = c.agent()
        background(c.send, token, "GET", "/events")
        need(flowing.wait(20), "the stream did not begin")
        command = ["suspend", root if "--root" in sys.argv else "--all"]
        if CONTROL or "--stop" in sys.argv:
            command = ["revoke", root, "--yes"] if CONTROL else ["revoke", "--carrier", root + "/1/1", "--yes"]
        began = time.monotonic()
        done = c.cli(*command, "--reason", "a test", "--wait", "85s")
        need(done.returncode in (0, 3), done.said)
        return done.returncode == 3, f"{command[0]} exited {done.returncode} after {time.monotonic() - began:.0f} s"


run(main)
