"""A node keeps within GOMEMLIMIT while it serves. Does it when it is restarted?

Sinks get GOMEMLIMIT=128MiB, which a node chooses by itself in a container of 151 MiB. They settle external effects
until their logs have 20 segments, and one is then restarted cleanly. --control leaves the restart out."""

import os
import sys
import threading
import time

from nodes import Cluster, give_up

LIMIT = 128
ALLOWED = LIMIT / 0.85 * 1.25  # the container's size, and a quarter more


def anonymous_mib(pid):
    try:
        with open(f"/proc/{pid}/status") as f:
            return next((int(line.split()[1]) >> 10 for line in f if line.startswith("RssAnon")), 0)
    except OSError:
        return 0


def peak_while(c, name, busy):
    peak = 0
    while busy():
        peak = max(peak, anonymous_mib(c.procs[name].pid))
        time.sleep(0.002)
    return peak


with Cluster(env={f"sink-{i}": {"GOMEMLIMIT": f"{LIMIT}MiB"} for i in range(3)}) as c:
    tokens = [c.carrier(f"run-{i}") for i in range(8)]
    result, end = os.urandom(60_000), time.monotonic() + 80
    segments = lambda: len(os.listdir(c.data("sink-0", "log")))
    enough = threading.Event()

    def work(token):
        for i in range(20_000):
            if enough.is_set() or time.monotonic() > end:
                return
            if i % 100 == 0:
                c.commit(token, f"ticket-{i}")
            reason, got = c.admit(token, f"key-{i}")
            if reason is None:
                c.settle(got["permit"], result)
            if segments() >= 20:
                enough.set()

    threads = [threading.Thread(target=work, args=(t,)) for t in tokens]
    [t.start() for t in threads]
    serving = peak_while(c, "sink-0", lambda: any(t.is_alive() for t in threads))
    count = segments()
    if "--control" not in sys.argv:
        c.stop("sink-0") == [0] or give_up("the node did not stop cleanly")
        c.start("sink-0")
    until = time.monotonic() + 4
    after = peak_while(c, "sink-0", lambda: time.monotonic() < until)
    c.ready("sink-0") or give_up("the node is not ready")
    step = "idle" if "--control" in sys.argv else "at its start"
    print(
        f"GOMEMLIMIT {LIMIT} MiB, {count} log segments: the node's own memory peaked at {serving} MiB under load, "
        f"and at {after} MiB {step}"
    )
    sys.exit(1 if after > ALLOWED else 0)
