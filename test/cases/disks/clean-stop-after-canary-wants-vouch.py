"""A cluster runs an earlier release (ROOTFENCE_OLD). One sink is upgraded first, as a trial. Later the three are stopped
cleanly, one by one, and all start with the new program. There is no fault, so no group should wait for a person.
--control leaves the trial out."""

import os
import sys
import time

from nodes import Cluster, give_up

NEW, SERVICES = os.environ.get("ROOTFENCE"), [{"name": "tickets", "handler": "tickets", "partitions": 4}]
os.environ["ROOTFENCE"] = os.environ.get("ROOTFENCE_OLD") or give_up("set ROOTFENCE_OLD")
with Cluster(SERVICES) as c:
    token = c.carrier("run", ["tickets"])
    all(c.commit(token, f"order-{i}")[0] is None for i in range(10)) or give_up("an effect failed")
    c.program = NEW
    if "--control" not in sys.argv:
        c.stop(c.sinks[0])
        c.start(c.sinks[0])
        c.ready(c.sinks[0], seconds=60) or give_up("the first sink did not become ready")
    time.sleep(3)
    for name in c.sinks:
        c.stop(name) == [0] or give_up(f"{name} did not stop cleanly")
    c.start(*c.sinks)
    if c.ready(*c.sinks, seconds=30, leaders=True):
        print("every group has a leader")
        sys.exit(0)
    all(c.up(name) for name in c.sinks) or give_up("a sink has ended")
    print("after 30 s:", *(line for line in c.run("status")[1].splitlines() if "vouch" in line), sep="\n")
    sys.exit(1)
