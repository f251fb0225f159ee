# mark: fixed
"""A sink with a smaller disk is added to a healthy cluster, and nothing else is done. Effects must go on.
The disk is a tmpfs in a mount namespace of that node's own (needs the right to make one). --control makes it larger."""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from nodes import Cluster, give_up

size = "2g" if "--control" in sys.argv else "560m"
services = [
    {"name": "billing", "external": True, "partitions": 3},
    {"name": "tickets", "handler": "tickets", "partitions": 3},
]
machines = [{"host": f"127.0.0.{i}", "zone": f"zone-{i}"} for i in (1, 2, 3)]
with Cluster(services, machines=machines, edges=0) as c:
    tokens = [c.carrier(f"run-{i}") for i in range(24)]

    def fill(token):
        for i in range(320):
            reason, admitted = c.admit(token, f"old-{i}")
            if reason or c.settle(admitted["permit"], os.urandom(16000))[0]:
                return False
        return True

    with ThreadPoolExecutor(6) as pool:
        all(pool.map(fill, tokens)) or give_up("the ledgers could not be filled")
    time.sleep(40)  # Until each replica has checkpointed.

    c.must_run("node", "repair", "on", "--after", "3s")  # The default does the same after three minutes.
    c.must_run("node", "add", "sink-3", "--like", "sink-0", "--host", "127.0.0.4", "--zone", "zone-4")
    c.reload()
    os.makedirs(c.data("sink-3"), exist_ok=True)
    mount = f'mount -t tmpfs -o size={size} tmpfs "$0" && exec "$@"'
    c.start("sink-3", prefix=["unshare", "--mount", "sh", "-c", mount, c.data("sink-3")])
    c.ready("sink-3") or give_up("the new node did not start: " + c.log("sink-3")[-300:])
    time.sleep(40)
    refused = [reason for token in tokens if (reason := c.commit(token, "new", seconds=1)[0])]
    print(c.run("audit", "--action", "spread-replica")[1], c.run("status")[1].split("\n\n")[-1], sep="", end="")
    print(f"40 s after a node was added, {len(refused)} of {len(tokens)} roots get no effect", *set(refused))
    sys.exit(1 if refused else 0)
