"""Two clusters run an earlier release (ROOTFENCE_OLD). Each commits ten effects and restarts its sinks once, but in
the other order. So their logs end alike, and have their commands in other terms. All the sinks of one are upgraded at
once, and the first gets the other cluster's volume. With --control both restart after their effects."""

import os
import shutil
import signal
import sys
import time

from nodes import Cluster, give_up

NEW, SERVICES = os.environ.get("ROOTFENCE"), [{"name": "tickets", "handler": "tickets", "partitions": 1}]
os.environ["ROOTFENCE"] = os.environ.get("ROOTFENCE_OLD") or give_up("set ROOTFENCE_OLD")


def restart(cluster):
    cluster.kill(*cluster.sinks)
    cluster.start(*cluster.sinks)
    cluster.ready(*cluster.sinks, leaders=True) or give_up("the sinks did not restart")


def commit(cluster, root):
    token = cluster.carrier(root, ["tickets"])
    all(cluster.commit(token, f"order-{i}")[0] is None for i in range(10)) or give_up("an effect failed")


with Cluster(SERVICES) as other, Cluster(SERVICES) as c:
    commit(c, "run")
    restart(c)
    if "--control" in sys.argv:
        commit(other, "elsewhere")
        restart(other)
    else:
        restart(other)
        commit(other, "elsewhere")
    time.sleep(45)  # Each member checkpoints.
    other.kill(*other.names)
    c.kill(*c.sinks)
    victim = c.sinks[0]
    shutil.rmtree(c.data(victim))
    shutil.copytree(other.data(victim), c.data(victim))
    c.program = NEW
    c.start(victim, c.sinks[1])
    time.sleep(3)
    c.signal(signal.SIGSTOP, c.sinks[1])  # So the first hears all the others first, and campaigns first.
    c.start(c.sinks[2])
    time.sleep(3)
    c.signal(signal.SIGCONT, c.sinks[1])
    c.ready(*c.sinks, seconds=20)
    rows = c.ledger("run")
    rows is not None or give_up("the ledger does not answer")
    print(f"the ledger has {len(rows)} of 10 confirmed rows")
    sys.exit(0 if len(rows) == 10 else 1)
