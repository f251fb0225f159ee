# mark: fixed
"""A call of 6 s is under way at a shared edge when the operator gives its service an edge of its own. Then both edges are
started with their new files, as the command says. --control adds another shared edge."""

import os
import threading
import time

from rig import CONTROL, Api, Cluster, background, need, run

arrived = threading.Event()


def handle(r):
    if r.command == "POST":
        arrived.set()
        time.sleep(6)
    r.reply(200, {"id": 1})


def main():
    with Cluster(Api(handle).url, "--finished-within", "api=7s") as c:
        root, token = c.agent()
        call = background(c.send, token, "POST", "/orders", "k1", b"{}", node=3, timeout=60)
        need(arrived.wait(20), "the call did not arrive")
        added = c.cli("edge", "add", "new-edge", *([] if CONTROL else ["--service", "api"]))
        call.join()
        later = c.send(token, "GET", "/orders", node=3)
        if added.returncode == 0:
            config = os.path.join(os.path.dirname(c.file), "edges", "new-edge", "edge.json")
            c.launch([c.program, "edge", "--config", config])
        c.stop(c.edges[0])
        c.start(c.edges[0])
        ended = c.revoke(root, "40s")
        state = "acknowledged" if ended else "pending after 40 s"
        saw = f"the call got {call.result}, a later one {later}, and with a declared time of 7 s the revoke is {state}"
        return not ended or call.result.status != 200, saw


run(main)
