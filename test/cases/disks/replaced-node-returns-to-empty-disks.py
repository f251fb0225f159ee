"""Repair replaces a stopped sink. The two other old members then lose their disks, and start together with that sink,
while the spare and the authority are silent. --control lets the replaced sink hear of the move first."""

import shutil
import signal
import sys
import time

from nodes import Cluster, give_up


def has_moved(c: Cluster) -> bool:
    groups = c.must("authority", "Cluster/GetHealth", {})["groups"]
    return all("sink-2" not in g["members"] and g.get("leader") and not g.get("moving") for g in groups)


def has_joined(c: Cluster, name: str) -> bool:
    status, waits = c.readyz(name)
    return status != 0 and "tickets." not in waits


with Cluster(services=[{"name": "tickets", "handler": "tickets"}]) as c:
    token, old = c.carrier("run", ("tickets",)), c.sinks
    c.must_run("node", "add", "spare", "--like", "sink-2", "--host", "127.0.0.2")
    c.reload()
    c.start("spare")
    c.kill("sink-2")
    time.sleep(3)
    c.must_run("node", "repair", "on", "--after", "1s")
    end = time.monotonic() + 90
    while not has_moved(c):
        time.monotonic() < end or give_up("repair did not move the replicas")
        time.sleep(0.2)
    c.must_run("node", "repair", "off")
    c.commit(token, "once", seconds=30)[0] is None or give_up("no effect after the repair")
    if "--control" in sys.argv:
        c.start("sink-2")
        time.sleep(5)

    c.kill(*c.sinks)
    for name in ("sink-0", "sink-1"):
        shutil.rmtree(c.data(name))
    c.signal(signal.SIGSTOP, *c.authorities)
    c.start(*old)
    end = time.monotonic() + 20
    while time.monotonic() < end and not all(has_joined(c, name) for name in old):
        time.sleep(0.2)
    c.signal(signal.SIGCONT, *c.authorities)
    reason, again = c.commit(token, "once", seconds=10)
    doubled = reason is None and not again["replayed"]
    print("a confirmed effect's retry is", reason or ("committed again" if doubled else "replayed"))
    sys.exit(doubled)
