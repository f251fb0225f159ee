# mark: by-hand
"""Every sink's syncs take 350 ms (by strace). Eight callers commit at one sink, while the others are stopped cleanly and
started in turn. A handover should end no call as OUTCOME_UNKNOWN. With --control the syncs take 20 ms."""

import itertools
import os
import shutil
import sys
import threading
import time

from nodes import Cluster, give_up

from disks import LOG_SYNCS

shutil.which("strace") or give_up("there is no strace")
delay = 20_000 if "--control" in sys.argv else 350_000
slow = ["strace", "-D", "-qq", "-f", "--seccomp-bpf", "-o", os.devnull, "-e", f"trace={LOG_SYNCS}"]
slow += ["-e", f"inject={LOG_SYNCS}:delay_exit={delay}"]

with Cluster([{"name": "tickets", "handler": "tickets"}]) as c:
    tokens = [c.carrier(f"run-{i}", ["tickets"]) for i in range(8)]

    def start_slow(name):
        c.start(name, prefix=slow)
        c.ready(name, seconds=60) or give_up(f"{name} did not start")

    for name in c.sinks:
        c.stop(name)
        start_slow(name)
    answers, done, stops = [], threading.Event(), []

    def work(token):
        for i in itertools.takewhile(lambda _: not done.is_set(), itertools.count()):
            reason, _ = c.once(c.node[c.sinks[0]]["url"], "Sink/Commit", {"token": token, "key": f"key-{i}"}, 20)
            answers.append((time.monotonic(), reason))

    threads = [threading.Thread(target=work, args=(token,), daemon=True) for token in tokens]
    for thread in threads:
        thread.start()
    for name in c.sinks[1:] * 2:
        time.sleep(4)
        began = time.monotonic()
        c.stop(name) == [0] or give_up(f"{name} did not stop cleanly")
        stops.append((began, time.monotonic()))
        start_slow(name)
    done.set()
    for thread in threads:
        thread.join()
    unknown = [at for at, reason in answers if reason == "OUTCOME_UNKNOWN"]
    at_a_stop = sum(any(began <= at <= ended + 0.5 for began, ended in stops) for at in unknown)
    any(reason is None for _, reason in answers) or give_up("no call was confirmed")
    print(f"{len(answers)} calls: {len(unknown)} ended as OUTCOME_UNKNOWN, {at_a_stop} of them at a clean stop")
    print("the stops took", ", ".join(f"{ended - began:.1f} s" for began, ended in stops))
    sys.exit(1 if at_a_stop else 0)
