"""A proxy has a call under way, and its node is paused while it is given other ports. The command must be refused, or the
call must still settle. --control does not pause the node."""

import os
import signal
import socket
import subprocess
import sys
import threading
import time

from rig import CONTROL, Api, Broken, Cluster, background, need, run, wait_for


def scene():
    answer = threading.Event()
    api = Api(lambda r: answer.wait(60) and r.reply(201, {"id": 7}))
    with Cluster(api.url) as c:
        root, token = c.agent()
        call = background(c.send, token, "POST", "/orders", "k1", b"{}", timeout=60)
        wait_for(lambda: api.seen, 20, "the call did not arrive")
        node = c.sinks[0]
        with socket.create_server(("127.0.0.1", 0)) as free:
            port = free.getsockname()[1]
        CONTROL or os.kill(node["pid"], signal.SIGSTOP)
        moved = c.cli("node", "set-address", node["name"], "--port", str(port))
        os.kill(node["pid"], signal.SIGCONT)
        need(moved.returncode == 0 or "under way" in moved.said, "set-address failed: " + moved.said[-300:])
        time.sleep(5)  # The node learns of the change.
        answer.set()
        call.join(20)
        ended = c.revoke(root, "15s")
        return not ended, (
            f"set-address exited {moved.returncode}, the call got {call.result}, "
            f"and the revoke is {'acknowledged' if ended else 'pending after 15 s'}"
        )


def main():
    try:
        return scene()
    except (Broken, OSError, subprocess.TimeoutExpired) as error:
        print("the script could not do its work:", error)
        sys.exit(2)


run(main)
