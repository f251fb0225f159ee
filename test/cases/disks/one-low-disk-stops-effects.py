# mark: sometimes
"""One sink of three has less free space than its reserve, on a tmpfs (needs the right to mount). --control gives it more."""

import os
import subprocess
import sys
import time

from nodes import Cluster, give_up

mounted = []


def own_disk(c):
    os.makedirs(c.data("sink-0"))
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g", "tmpfs", c.data("sink-0")]).returncode and give_up(
        "cannot mount"
    )
    mounted.append(c.data("sink-0"))


cluster = Cluster(before_bootstrap=own_disk)
try:
    with cluster as c:
        token = c.carrier("run")
        c.commit(token, "first")[0] is None or give_up("no effect")
        if "--control" not in sys.argv:
            subprocess.run(["mount", "-o", "remount,size=300m", mounted[0]]).returncode and give_up(
                "cannot shrink the disk"
            )
        time.sleep(3)
        reason = c.commit(token, "second", seconds=10)[0]
finally:
    for path in mounted:
        subprocess.run(["umount", path])
    cluster.__exit__()
print("with two sound sinks, an effect is", reason or "committed")
sys.exit(1 if reason else 0)
