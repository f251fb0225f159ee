"""A cluster of an earlier release (ROOTFENCE_OLD) has a store of 600 MB, and a light load. One sink, on a tmpfs
(needs the right to mount) with 600 MiB free, is stopped for 40 s and upgraded. It must catch up, or be able to go back.
--control starts it with the earlier release again."""

import concurrent.futures
import os
import shutil
import subprocess
import sys
import threading
import time

from nodes import Cluster, give_up

NEW, mounted, ended = os.environ.get("ROOTFENCE"), [], threading.Event()
OLD = os.environ["ROOTFENCE"] = os.environ.get("ROOTFENCE_OLD") or give_up("set ROOTFENCE_OLD")


def mount(*args):
    subprocess.run(["mount", *args]).returncode and give_up("cannot mount")


def own_disk(c):
    os.makedirs(c.data("sink-2"))
    mount("-t", "tmpfs", "-o", "size=2g", "tmpfs", c.data("sink-2"))
    mounted.append(c.data("sink-2"))


def effect(i, size=60_000):
    reason, got = c.admit(tokens[i % len(tokens)], f"key-{i}")
    reason or c.settle(got["permit"], os.urandom(size))


def light_load(i=20_000):
    while not ended.wait(0.02):
        effect(i := i + 1, 6000)


def comes_up(program):
    c.program = program
    c.start("sink-2")
    return c.ready("sink-2", seconds=15)


cluster = Cluster([{"name": "billing", "external": True, "partitions": 1}], before_bootstrap=own_disk)
try:
    with cluster as c, concurrent.futures.ThreadPoolExecutor(8) as pool:
        tokens = [c.carrier(f"run-{i}", ["billing"]) for i in range(20)]
        list(pool.map(effect, range(10_500)))
        time.sleep(3)
        mount("-o", f"remount,size={shutil.disk_usage(mounted[0]).used + (600 << 20)}", mounted[0])
        threading.Thread(target=light_load, daemon=True).start()
        time.sleep(1)
        c.stop("sink-2")
        time.sleep(40)
        if not (right := comes_up(OLD if "--control" in sys.argv else NEW)):
            print("upgraded:", c.readyz("sink-2"), c.run("status")[1].splitlines()[-2:])
            c.stop("sink-2")
            right = comes_up(OLD)
        print("the sink is ready" if right else "nor can it go back: " + c.log("sink-2").splitlines()[-1][-200:])
        ended.set()
finally:
    for path in mounted:
        subprocess.run(["umount", path])
    cluster.__exit__()
sys.exit(0 if right else 1)
