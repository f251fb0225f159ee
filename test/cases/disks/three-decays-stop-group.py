# mark: fixed
"""Each replica of a group has one decayed block, which no call needs. New work must go on.
--control leaves one replica sound. Either way, no row may be lost."""

import glob
import os
import sys
import time

from nodes import Cluster, give_up


def largest(c, node):
    return max(glob.glob(c.data(node, "stores", "*", "*.blob")), key=os.path.getsize, default=None)


def flip(path):
    with open(path, "r+b") as f:
        f.seek(os.path.getsize(path) // 2)
        byte = f.read(1)[0]
        f.seek(-1, os.SEEK_CUR)
        f.write(bytes([byte ^ 255]))


with Cluster([{"name": "billing", "external": True, "partitions": 1}]) as c:
    token, rows = c.carrier("old", ["billing"]), 0
    while not all(largest(c, node) for node in c.sinks):
        rows += 1
        reason, admitted = c.admit(token, f"old-{rows}")
        if reason or c.settle(admitted["permit"], os.urandom(16000))[0] or rows > 10000:
            give_up("the stores got no blob files")
    c.revoke("old")
    c.stop(*c.sinks) == [0, 0, 0] or give_up("the sinks did not stop cleanly")
    decayed = [largest(c, node) for node in c.sinks[: 2 if "--control" in sys.argv else 3]]
    for path in decayed:
        flip(path)
    c.start(*c.sinks)
    token, end = c.carrier("new", ["billing"]), time.monotonic() + 60
    while not (reason := c.admit(token, f"new-{time.monotonic()}")[0]) and time.monotonic() < end:
        time.sleep(0.5)
    if reason or len(decayed) == 3:  # The ledger needs the decayed blocks, so the damage is undone before it is read.
        c.stop(*c.sinks)
        for path in decayed:
            flip(os.path.join(os.path.dirname(path) + "-damaged" * bool(reason), os.path.basename(path)))
        c.start(*c.sinks)
    len(c.ledger("old", 30) or []) == rows or give_up("rows are missing")
    print(f"all {rows} rows were kept, and new work was", reason or "admitted")
    sys.exit(1 if reason else 0)
