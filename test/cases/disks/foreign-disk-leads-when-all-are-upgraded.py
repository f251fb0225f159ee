"""Two clusters run an earlier release (ROOTFENCE_OLD), and have equally long logs. A sink of the other is restarted
ten times, which leaves its log no entry to compare. All the sinks of one are upgraded at once, and one gets that
sink's volume. --control leaves the restarts out."""

import os
import shutil
import signal
import sys
import time

from nodes import Cluster, give_up

NEW, SERVICES = os.environ.get("ROOTFENCE"), [{"name": "tickets", "handler": "tickets", "partitions": 1}]
os.environ["ROOTFENCE"] = os.environ.get("ROOTFENCE_OLD") or give_up("set ROOTFENCE_OLD")
with Cluster(SERVICES) as other, Cluster(SERVICES) as c:
    for cluster, root in (other, "elsewhere"), (c, "run"):
        token = cluster.carrier(root, ["tickets"])
        all(cluster.commit(token, f"order-{i}")[0] is None for i in range(10)) or give_up("an effect failed")
    time.sleep(45)  # Each member checkpoints.
    first, victim, last = c.sinks  # The victim is a follower, so its restarts cause no election.
    for _ in range(0 if "--control" in sys.argv else 10):
        other.stop(victim)
        other.start(victim)
        other.ready(victim) or give_up("a sink did not restart")
        time.sleep(1.5)
    other.kill(*other.names)
    c.kill(*c.sinks)
    shutil.rmtree(c.data(victim))
    shutil.copytree(other.data(victim), c.data(victim))
    c.program = NEW
    c.start(victim, first)
    time.sleep(3)
    c.signal(signal.SIGSTOP, first)  # So the victim hears all the others first, and campaigns first.
    c.start(last)
    time.sleep(3)
    c.signal(signal.SIGCONT, first)
    c.ready(*c.sinks, seconds=20)
    rows = c.ledger("run")
    rows is not None or give_up("the ledger does not answer")
    print(f"the ledger has {len(rows)} of 10 confirmed rows")
    sys.exit(0 if len(rows) == 10 else 1)
