# mark: fixed
"""Each replica of a busy partition with many roots starts on a store in which a different recent row has decayed.
No call needs those rows, so new work must go on. --control leaves one replica sound. Either way, no row may be lost."""

import glob
import os
import sys
import time

from nodes import RETRY, Cluster, give_up

from disks import until
from patience import PATIENCE


def add_root(c, results):
    root = f"old-{len(results)}"
    reason, admitted = c.admit(c.carrier(root, ["billing"]), "key", seconds=PATIENCE)
    results[root] = os.urandom(4000)
    if reason or c.settle(admitted["permit"], results[root], seconds=PATIENCE)[0]:
        give_up("an effect was refused")


def find(c, node, result):
    """Returns the file and the offset of a row's result in the node's stores, or None."""
    for path in glob.glob(c.data(node, "stores", "*", "*.sst")) + glob.glob(c.data(node, "stores", "*", "*.blob")):
        try:
            with open(path, "rb") as f:
                content = f.read()
        except FileNotFoundError:
            continue
        if (offset := max(content.find(result[:32]), content.find(result[-32:]))) >= 0:  # Compression may split one.
            return path, offset
    return None


def flip(path, offset):
    with open(path, "r+b") as f:
        f.seek(offset)
        byte = f.read(1)[0]
        f.seek(offset)
        f.write(bytes([byte ^ 255]))


def stop(c):
    c.stop(*c.sinks) == [0, 0, 0] or give_up("the sinks did not stop cleanly")


def set_aside(c):
    return [node for node in c.sinks if glob.glob(c.data(node, "stores", "*-damaged"))]


def new_work(c, token):
    """Returns why it failed. It may take time, but no more than 15 s once every replica has given up its store."""
    end = time.monotonic() + PATIENCE
    while (reason := c.admit(token, "new")[0]) in RETRY and time.monotonic() < end and set_aside(c) != c.sinks:
        pass
    return reason


with Cluster([{"name": "billing", "external": True, "partitions": 1}]) as c:
    results = {}
    for _ in range(60):
        add_root(c, results)
    chosen = dict(zip(c.sinks, list(results.values())[20::19], strict=True))
    # The partition stays busy until each replica has made a checkpoint.
    until(lambda: add_root(c, results) or all(find(c, *pair) for pair in chosen.items()), "no checkpoint came")
    token = c.carrier("new", ["billing"])
    stop(c)
    decayed = [find(c, node, chosen[node]) for node in c.sinks[: 2 if "--control" in sys.argv else 3]]
    for place in decayed:
        flip(*place)
    c.start(*c.sinks)
    reason = new_work(c, token)
    print(len(set_aside(c)), "replicas had their stores aside, and new work was", reason or "admitted")
    if reason:  # The stores that were set aside must still have every row, once the damage is undone.
        c.stop(*c.sinks)
        for path, offset in decayed:
            aside = os.path.join(os.path.dirname(path) + "-damaged", os.path.basename(path))
            flip(aside if os.path.exists(aside) else path, offset)
        c.start(*c.sinks)
    c.ready(*c.sinks, leaders=True) or give_up("the sinks did not start")
    for root in results:
        c.revoke(root, PATIENCE)[0] is None or give_up("a revoke was not acknowledged")
        len(c.ledger(root, PATIENCE) or []) == 1 or give_up("rows are missing")
    print(f"all {len(results)} rows were kept")
    sys.exit(1 if reason else 0)
