# mark: fixed
"""Each replica of a group starts on a store with one decayed block, which no call needs. New work must go on.
--control leaves one replica sound. Either way, no row may be lost.

A fence reads its root's rows, and a snapshot reads all. So the blocks decay only once every replica has caught up."""

import glob
import json
import os
import re
import sys
import time

from nodes import RETRY, Cluster, give_up

from disks import until
from patience import PATIENCE


def largest(c, node):
    return max(glob.glob(c.data(node, "stores", "*", "*.blob")), key=os.path.getsize, default=None)


def flip(path):
    with open(path, "r+b") as f:
        f.seek(os.path.getsize(path) // 2)
        byte = f.read(1)[0]
        f.seek(-1, os.SEEK_CUR)
        f.write(bytes([byte ^ 255]))


def have_caught_up(c):
    said = c.run("status", "--json")[1]
    replicas = json.JSONDecoder().raw_decode(said)[0]["groups"][-1]["replicas"] if said.startswith("{") else []
    return sum(r["ready"] for r in replicas) == 3 and len({r["applied"] for r in replicas}) == 1


def new_work(c, token):
    """Returns why it failed. It may take time, but no more than 15 s once a replica has given up its store."""
    key, end = f"new-{time.monotonic()}", time.monotonic() + PATIENCE
    while (reason := c.admit(token, key)[0]) in RETRY and time.monotonic() < end:
        if any(glob.glob(c.data(node, "stores", "*-damaged")) for node in c.sinks):
            break
    return reason


def stop(c):
    until(lambda: have_caught_up(c), "a replica lags")
    c.stop(*c.sinks) == [0, 0, 0] or give_up("the sinks did not stop cleanly")


def restart(c):
    c.start(*c.sinks)
    c.ready(*c.sinks, leaders=True) or give_up("the sinks did not start")


with Cluster([{"name": "billing", "external": True, "partitions": 1}]) as c:
    token, rows = c.carrier("old", ["billing"]), 0
    while not all(largest(c, node) for node in c.sinks):
        rows += 1
        reason, admitted = c.admit(token, f"old-{rows}", seconds=PATIENCE)
        if reason or c.settle(admitted["permit"], os.urandom(16000), seconds=PATIENCE)[0] or rows > 10000:
            give_up("the stores got no blob files")
    c.revoke("old", PATIENCE)[0] is None or give_up("the revoke was not acknowledged")
    stop(c)
    restart(c)
    stop(c)
    decayed = {node: largest(c, node) for node in c.sinks[: 2 if "--control" in sys.argv else 3]}
    for path in decayed.values():
        flip(path)
    restart(c)
    token = c.carrier("new", ["billing"])
    until(lambda: all(re.search("decayed|damaged", c.log(node)) for node in decayed), "a node did not find its decay")
    end = time.monotonic() + 50
    while not (reason := new_work(c, token)) and time.monotonic() < end:
        time.sleep(0.5)
    if reason or len(decayed) == 3:  # The ledger needs the decayed blocks, so the damage is undone before it is read.
        c.stop(*c.sinks)
        for path in decayed.values():
            aside = os.path.join(os.path.dirname(path) + "-damaged", os.path.basename(path))
            flip(aside if os.path.exists(aside) else path)
        restart(c)
    len(c.ledger("old", PATIENCE) or []) == rows or give_up("rows are missing")
    print(f"all {rows} rows were kept, and new work was", reason or "admitted")
    sys.exit(1 if reason else 0)
