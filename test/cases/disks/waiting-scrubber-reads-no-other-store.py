# mark: by-hand
"""Each replica of one partition has a decayed block, so all three keep their stores. Then one replica of another
partition decays. It has two sound copies, so its node must find that damage. --control leaves the first partition sound."""

import glob
from concurrent.futures import ThreadPoolExecutor

from disks import *


def blobs(c, node):
    """Returns the largest blob file of each store."""
    found = sorted(glob.glob(c.data(node, "stores", "*", "*.blob")), key=os.path.getsize)
    return sorted({os.path.dirname(path): path for path in found}.values())


def flip(path):
    with open(path, "r+b") as f:
        f.seek(os.path.getsize(path) // 2)
        byte = f.read(1)[0]
        f.seek(-1, os.SEEK_CUR)
        f.write(bytes([byte ^ 255]))


def fill(token):
    reason, admitted = c.admit(token, os.urandom(8).hex())
    return reason or c.settle(admitted["permit"], os.urandom(16000))[0]


with nodes.Cluster([{"name": "billing", "external": True, "partitions": 2}], edges=0, shards=1) as c:
    tokens, end = [c.carrier(f"old-{i}", ["billing"]) for i in range(16)], time.monotonic() + 60
    with ThreadPoolExecutor(4) as pool:
        while not all(len(blobs(c, node)) == 2 for node in c.sinks):
            if any(pool.map(fill, tokens)) or time.monotonic() > end:
                give_up("the stores got no blob files")
    c.stop(*c.sinks) == [0, 0, 0] or give_up("the sinks did not stop cleanly")
    for node in [] if CONTROL else c.sinks:
        flip(blobs(c, node)[0])
    c.start(*c.sinks)
    c.ready(*c.sinks, leaders=True) or give_up("the sinks did not start")
    CONTROL or until(lambda: "a store has decayed" in c.log("sink-0"), "the first decay was not found")
    second = blobs(c, "sink-0")[1]
    flip(second)
    name, end = "/".join(second.split("/")[-2:]), time.monotonic() + 60
    while not (found := name in c.log("sink-0")) and time.monotonic() < end:
        time.sleep(1)
    found or os.path.exists(second) or give_up("the store no longer has that file")
    print(c.run("status")[1].split("\n\n")[-1])
    finish(["the decay of the second store has not been found"] * (not found), "the decay was found")
