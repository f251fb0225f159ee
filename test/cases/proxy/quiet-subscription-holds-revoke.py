# mark: by-hand
"""An agent listens to a stream that has nothing to tell, at a service whose reads are declared to have no effects.
Its root is revoked. --control sends a comment every second."""

import contextlib
import threading
import time

from rig import CONTROL, Api, Cluster, background, need, run

flowing = threading.Event()


def handle(r):
    r.close_connection = True
    with contextlib.suppress(OSError):
        r.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nTransfer-Encoding: chunked\r\n\r\n")
        for second in range(170):
            if CONTROL or second == 0:
                r.wfile.write(b"8\r\n: ping\n\n\r\n")
            flowing.set()
            time.sleep(1)


def main():
    with Cluster(Api(handle).url, "--reads-have-no-effects", "api") as c:
        root, token = c.agent()
        background(c.send, token, "GET", "/events", timeout=170)
        need(flowing.wait(20), "the stream did not begin")
        began = time.monotonic()
        ended = c.revoke(root, "85s")
        return (
            not ended,
            f"the revoke is {'acknowledged' if ended else 'pending'} after {time.monotonic() - began:.0f} s",
        )


run(main)
