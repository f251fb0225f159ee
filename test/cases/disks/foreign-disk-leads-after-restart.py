"""Two clusters run an earlier release (ROOTFENCE_OLD). One sink is upgraded, and gets the other cluster's volume,
whose log has one entry more, while both other sinks restart too. --control gives it an empty directory."""

import os
import shutil
import sys
import time

from nodes import Cluster, give_up

NEW, SERVICES = os.environ.get("ROOTFENCE"), [{"name": "tickets", "handler": "tickets", "partitions": 1}]
os.environ["ROOTFENCE"] = os.environ.get("ROOTFENCE_OLD") or give_up("set ROOTFENCE_OLD")
with Cluster(SERVICES) as other, Cluster(SERVICES) as c:
    token = other.carrier("elsewhere", ["tickets"])
    for i in range(11):
        other.commit(token, f"key-{i}")
    time.sleep(0.5)
    other.kill(*other.names)

    token = c.carrier("run", ["tickets"])
    all(c.commit(token, f"order-{i}")[0] is None for i in range(10)) or give_up("an effect failed")
    time.sleep(0.5)
    victim = c.sinks[1]
    c.kill(*c.sinks)
    shutil.rmtree(c.data(victim))
    if "--control" not in sys.argv:
        shutil.copytree(other.data(victim), c.data(victim))
    c.start(*(name for name in c.sinks if name != victim))
    c.program = NEW
    c.start(victim)
    c.ready(victim, seconds=15)
    time.sleep(3)
    c.up(victim) and c.stop(c.sinks[0])
    rows = c.ledger("run")
    rows is not None or give_up("the ledger does not answer")
    print(
        f"the upgraded node {'runs' if c.up(victim) else 'has ended'}; the ledger has {len(rows)} of 10 confirmed rows"
    )
    sys.exit(0 if len(rows) == 10 else 1)
