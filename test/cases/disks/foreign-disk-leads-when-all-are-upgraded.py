"""Two clusters run an earlier release (ROOTFENCE_OLD), and have equally long logs. All the sinks of one are upgraded
at once, and the first gets the other cluster's volume. --control leaves it its own."""

import os
import shutil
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
    other.kill(*other.names)
    c.kill(*c.sinks)
    victim = c.sinks[0]
    if "--control" not in sys.argv:
        shutil.rmtree(c.data(victim))
        shutil.copytree(other.data(victim), c.data(victim))
    c.program = NEW
    c.start(victim)
    time.sleep(1)
    c.start(*c.sinks[1:])
    c.ready(*c.sinks, seconds=20)
    rows = c.ledger("run")
    rows is not None or give_up("the ledger does not answer")
    print(f"the ledger has {len(rows)} of 10 confirmed rows")
    sys.exit(0 if len(rows) == 10 else 1)
