"""An agent makes one call after another while its proxy's node is given other ports. The command passes between two calls.
The next one must be refused, or settle. --control stops the node first."""

import socket
import subprocess
import sys
import threading
import time

from rig import CONTROL, Api, Broken, Cluster, background, need, run


def scene():
    api = Api(lambda r: time.sleep(0.1) or r.reply(201, {"id": 7}))
    with Cluster(api.url) as c:
        root, token = c.agent()
        with socket.create_server(("127.0.0.1", 0)) as free:
            port = str(free.getsockname()[1])
        done = threading.Event()

        def work():
            while not done.wait(0.015):
                c.send(token, "POST", "/orders", body=b"{}", timeout=5)

        if CONTROL:
            c.stop(c.sinks[0])
        agent, end = background(work), time.monotonic() + 25
        while (moved := c.cli("node", "set-address", c.sinks[0]["name"], "--port", port)).returncode:
            need("under way" in moved.said and time.monotonic() < end, "set-address failed: " + moved.said[-300:])
        time.sleep(1)
        done.set()
        agent.join()
        ended = c.revoke(root, "15s")
        return (
            not ended,
            f"after {len(api.seen)} calls, the revoke is {'acknowledged' if ended else 'pending after 15 s'}",
        )


def main():
    try:
        return scene()
    except (Broken, OSError, subprocess.TimeoutExpired) as error:
        print("the script could not do its work:", error)
        sys.exit(2)


run(main)
