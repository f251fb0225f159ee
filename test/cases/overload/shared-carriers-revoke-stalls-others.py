"""Revoking many roots that hold the same carriers makes sinks refuse the effects of unrelated live roots.

One root's 10,000 carriers are rebound to 64 roots (both are the documented limits), and the 64 are revoked at once.
Exit 1: an unrelated root's effect is refused meanwhile, or there is no acknowledgement in the time allowed.
Exit 0: neither, or a rebind is refused as TOO_LARGE. --control: the 64 roots have 10,000 carriers of their own.
"""

import collections
import glob
import os
import re
import sys
import threading
import time

from fence import Cluster

CARRIERS, HOLDERS, NAME, SECONDS = (
    int(os.environ.get(k, v))
    for k, v in (("CARRIERS", 10000), ("HOLDERS", 64), ("NAME_BYTES", 128), ("SECONDS_ALLOWED", 200))
)
S = ["tickets"]


def fill(c, root):
    names = [f"c{i}" for i in range(CARRIERS)]
    return [x["id"] for i in range(0, CARRIERS, 1000) for x in c.spawn(root, S, *names[i : i + 1000])]


def terms(c):
    newest = {}
    for log in glob.glob(c.dir + "/c/logs/authority*"):
        for group, term in re.findall(r"group=(\d+) leader=\d+ term=(\d+)", open(log).read()):
            newest[group] = max(newest.get(group, 0), int(term))
    return sum(newest.values())


def main(c):
    first = "first".ljust(NAME, "x")
    ids = fill(c, c.root(first, S))
    holders = [f"holder{i}".ljust(NAME, "x") for i in range(HOLDERS)]
    for name in holders:
        root = c.root(name, S)
        if "--control" in sys.argv:
            fill(c, root)
            continue
        for i in range(0, CARRIERS, 1000):
            body = {"carriers": ids[i : i + 1000], "toRoot": name, "toEpoch": 1}
            reply = c.call("authority", "Authority/Rebind", body, seconds=60, timeout=20)
            if reply.reason:
                return 0 if reply.reason == "TOO_LARGE" else 2, f"a rebind got {reply.reason}"
    others = [c.spawn(c.root(f"other{i}", S), S, "worker")[0] for i in range(16)]
    answers, longest, stop = collections.Counter(), [0.0], threading.Event()

    def work(n):
        since = None
        for i in range(100_000):
            if stop.wait(0.1):
                return
            reply = c.once(c.of("tickets")[i % 3], "Sink/Commit", c.effect(others[n], f"k{i}"))
            answers[reply.reason or "committed"] += 1
            since = (since or time.monotonic()) if reply.reason else None
            longest[0] = max(longest[0], time.monotonic() - since if since else 0)

    workers = [threading.Thread(target=work, args=(n,), daemon=True) for n in range(len(others))]
    [w.start() for w in workers]
    time.sleep(3)
    if set(answers) != {"committed"}:
        return 2, f"effects were refused before the revoke: {dict(answers)}"
    before, began, reason = terms(c), time.monotonic(), "PENDING"
    body = {"roots": [{"root": r, "epoch": 1} for r in [first] + holders], "reason": "incident", "waitMs": 2000}
    while reason and time.monotonic() - began < SECONDS and (longest[0] < 1.5 or "--to-the-end" in sys.argv):
        reason = c.call("authority", "Authority/Revoke", body, seconds=2, timeout=10).reason
    took = time.monotonic() - began
    stop.set()
    [w.join() for w in workers]
    saw = (
        f"{'not acknowledged after' if reason else 'acknowledged in'} {took:.0f} s; terms rose by {terms(c) - before}; "
        f"unrelated roots' effects: {dict(answers)}, refused for up to {longest[0]:.1f} s on end; "
        f"load {os.getloadavg()[0]:.0f}"
    )
    return int(bool(reason) or set(answers) != {"committed"}), saw


try:
    with Cluster("--services", "tickets") as cluster:
        status, line = main(cluster)
except SystemExit:
    status, line = 2, "the set-up failed"
print(line)
sys.exit(status)
