# mark: open
"""The authority's nodes pause for 12 s, and an agent sends a used key again, to a node's proxy and to the edge.
--control pauses nothing."""

import os
import signal
import time

from rig import CONTROL, Api, Cluster, fetch, need, run


def main():
    with Cluster(Api(lambda r: r.reply(201, {"id": 7})).url) as c:
        _, token = c.agent()
        need(c.send(token, "POST", "/orders", "k1", b"{}", node=3).status == 201, "the write failed")
        for node in [] if CONTROL else c.nodes:
            if node["role"] == "authority":
                os.kill(node["pid"], signal.SIGSTOP)
        time.sleep(12)
        headers = {"Rootfence-Token": token, "Idempotency-Key": "k1"}
        got = [fetch(url, "POST", "/orders", b"{}", {**host, **headers}) for url, host in (c.doors[0], c.doors[3])]
        return not all(a.replayed for a in got), f"the node answered {got[0]}, and the edge {got[1]}"


run(main)
