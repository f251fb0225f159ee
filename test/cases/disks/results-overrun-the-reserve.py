# mark: by-hand
"""A sink falls just below its reserve, on a tmpfs (needs the right to mount), while 10,000 permits are open.
They then settle with results of 60 KB. --control settles them with none."""

import concurrent.futures
import os
import re
import shutil
import subprocess
import sys
import time

from nodes import Cluster, give_up, request

mounted = []


def mount(*args):
    subprocess.run(["mount", *args]).returncode and give_up("cannot mount")


def own_disk(c):
    os.makedirs(c.data("sink-0"))
    mount("-t", "tmpfs", "-o", "size=2g", "tmpfs", c.data("sink-0"))
    mounted.append(c.data("sink-0"))


def admit(i):
    reason, got = c.admit(tokens[i % len(tokens)], f"key-{i}")
    return give_up(f"a permit got {reason}") if reason else got["permit"]


def settle(permit):
    c.up("sink-0") and c.settle(permit, os.urandom(0 if "--control" in sys.argv else 60_000))


cluster = Cluster([{"name": "billing", "external": True}], before_bootstrap=own_disk)
try:
    with cluster as c, concurrent.futures.ThreadPoolExecutor(8) as pool:
        tokens = [c.carrier(f"run-{i}", ["billing"]) for i in range(100)]
        permits = list(pool.map(admit, range(10_000)))
        time.sleep(1)
        metrics = request(c.node["sink-0"]["url"], "/metrics")[2].decode()
        reserve = int(float(re.search(r"^rootfence_disk_reserve_bytes\S* (\S+)", metrics, re.M)[1]))
        mount("-o", f"remount,size={shutil.disk_usage(mounted[0]).used + reserve - (12 << 20)}", mounted[0])
        list(pool.map(settle, permits))
        survived, last = c.up("sink-0"), c.log("sink-0").splitlines()[-1]
finally:
    for path in mounted:
        subprocess.run(["umount", path])
    cluster.__exit__()
print("the sink runs" if survived else f"the sink has ended: {last[:160]}")
sys.exit(0 if survived else 1)
