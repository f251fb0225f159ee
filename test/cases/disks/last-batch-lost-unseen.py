"""One sink is down while the other two confirm one effect. Then the leader's log loses that last batch, and the second
comes back on an old disk. The group must keep the row, or stop. --control leaves the second its own disk."""

import re
import shutil
import sys
import time

from nodes import Cluster, give_up, request


def leads(name):
    metrics = request(c.node[name]["url"], "/metrics")[2].decode()
    return re.search(r'^rootfence_replica_leader\{[^}]*group="tickets.0"[^}]*\} 1$', metrics, re.M)


def copy(source, target):
    try:
        shutil.rmtree(target, ignore_errors=True)
        shutil.copytree(source, target)
    except OSError as error:
        give_up(f"a copy failed: {error}")


with Cluster([{"name": "tickets", "handler": "tickets", "partitions": 1}]) as c:
    token = c.carrier("run", ["tickets"])
    c.commit(token, "first")[0] is None or give_up("no effect")
    time.sleep(5)  # The group's first member takes its leadership.
    short = next(filter(leads, c.sinks), None) or give_up("no leader")
    old, lagging = (name for name in c.sinks if name != short)
    c.kill(lagging)
    copy(c.data(short, "log"), c.dir + "/log")
    copy(c.data(old), c.dir + "/disk")
    c.commit(token, "last")[0] is None or give_up("no effect with one node down")
    c.kill(short, old)
    copy(c.dir + "/log", c.data(short, "log"))
    if "--control" not in sys.argv:
        copy(c.dir + "/disk", c.data(old))
    c.start(*c.sinks)
    rows = c.ledger("run", seconds=20)
    if rows is None:
        "--control" in sys.argv and give_up("the ledger does not answer")
        print("the group has stopped")
        sys.exit(0)
    print(f"the group serves, and the ledger has {len(rows)} of 2 confirmed rows")
    sys.exit(0 if len(rows) == 2 else 1)
