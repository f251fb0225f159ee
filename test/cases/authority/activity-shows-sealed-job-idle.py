# mark: by-hand
"""Each job of a busy root has one confirmed effect. A node is paused while it answers GetActivity, and the jobs finish
and are sealed meanwhile. No answer may list a job with no call. --control finishes no job."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from corerig import CONTROL, Cluster, main, need, until

PAUSED, OTHER = "authority-2", "authority-0"


def scene():
    with Cluster(manifestLimit=16) as c, ThreadPoolExecutor(16) as pool:
        root = c.root("run")
        busy = c.spawn(root, "busy")
        need(not any(pool.map(lambda _: c.commit(busy)[0], range(4500))), "an effect failed")
        for turn in range(8):
            jobs = [c.spawn(root, f"job-{0 if CONTROL else turn}-{i}") for i in range(14)]
            need(not any(c.commit(job, "only")[0] for job in jobs), "an effect failed")
            end, idle = time.monotonic() + 0.5, []

            def watch():
                while time.monotonic() < end:
                    why, got = c.once("GetActivity", {"root": "run"}, node=PAUSED)
                    if not why and not got.get("unreachable"):
                        idle.extend(x["id"] for x in got["carriers"] if not int(x.get("committed", 0)))

            watchers = [pool.submit(watch) for _ in range(4)]
            time.sleep(0.3)
            c.kill(PAUSED, sig=signal.SIGSTOP)
            for job in [] if CONTROL else jobs:
                c.must("FinishCarrier", {"token": job["token"]}, node=OTHER)
            until(lambda: len(c.must("ListCarriers", {"root": "run"}, node=OTHER)["carriers"]) < 15, 0.5)
            time.sleep(0.1)
            c.kill(PAUSED, sig=signal.SIGCONT)
            for watcher in watchers:
                watcher.result()
            if idle:
                return True, f"GetActivity, with no partition unreachable, counts no effect for {sorted(set(idle))}"
        return False, "every job that was listed had its effect"


main(scene)
