"""Two clusters run an earlier release (ROOTFENCE_OLD), and have equally long logs. All the sinks of one are upgraded
at once, and the first gets the other cluster's volume, whose log a busy service has filled since, so that it has no
entry left to compare. --control leaves it its own."""

import os
import shutil
import signal
import sys
import time

from nodes import Cluster, give_up

NEW = os.environ.get("ROOTFENCE")
SERVICES = [
    {"name": "tickets", "handler": "tickets", "partitions": 1},
    {"name": "billing", "external": True, "partitions": 1},
]
os.environ["ROOTFENCE"] = os.environ.get("ROOTFENCE_OLD") or give_up("set ROOTFENCE_OLD")
with Cluster(SERVICES) as other, Cluster(SERVICES) as c:
    for cluster, root in (other, "elsewhere"), (c, "run"):
        token = cluster.carrier(root, ["tickets"])
        all(cluster.commit(token, f"order-{i}")[0] is None for i in range(10)) or give_up("an effect failed")
    time.sleep(45)  # Each member checkpoints.
    token = other.carrier("filler", ["billing"])
    for i in range(2000):
        reason, admitted = other.admit(token, f"filler-{i}")
        if reason or other.settle(admitted["permit"], os.urandom(60000))[0]:
            give_up("the log could not be filled")
    other.kill(*other.names)
    c.kill(*c.sinks)
    victim = c.sinks[0]
    if "--control" not in sys.argv:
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
