"""A cluster runs an earlier release (ROOTFENCE_OLD). One sink is down and falls behind. The other two are stopped and
upgraded, the third comes up with its old program, and is upgraded 2 s later. Every disk is its node's own, and all now
name no cluster, so the group must elect a leader with no person. With --control the third starts upgraded."""

import os
import sys
import time

from nodes import Cluster, give_up

NEW, SERVICES = os.environ.get("ROOTFENCE"), [{"name": "tickets", "handler": "tickets", "partitions": 1}]
OLD = os.environ["ROOTFENCE"] = os.environ.get("ROOTFENCE_OLD") or give_up("set ROOTFENCE_OLD")
with Cluster(SERVICES) as c:
    token = c.carrier("run", ["tickets"])
    *pair, third = c.sinks
    c.stop(third)
    all(c.commit(token, f"order-{i}")[0] is None for i in range(10)) or give_up("an effect failed")
    c.stop(*pair)
    c.program = NEW
    c.start(*pair)
    c.program = NEW if "--control" in sys.argv else OLD
    c.start(third)
    time.sleep(2)
    c.stop(third)
    c.program = NEW
    c.start(third)
    if c.ready(*c.sinks, seconds=30, leaders=True):
        print("the group has a leader")
        sys.exit(0)
    all(c.up(name) for name in c.sinks) or give_up("a sink has ended")
    print("no leader after 30 s:", *(f"{name}: {c.readyz(name)[1]}" for name in c.sinks), sep="\n")
    sys.exit(1)
