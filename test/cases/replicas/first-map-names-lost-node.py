# mark: by-hand
"""Repair has replaced a lost sink, and the cluster has run for over three minutes since. Then every node loses power, and
one sink comes back with an empty disk. All three members run, so the group must serve. --control keeps that disk."""

import json
import shutil
import sys
import time

from nodes import Cluster, give_up


def group(c):
    return json.JSONDecoder().raw_decode(c.run("status", "--json")[1])[0]["groups"][-1]


def until(holds, what, seconds=60):
    end = time.monotonic() + seconds
    while not holds():
        time.monotonic() < end or give_up(what)
        time.sleep(1)


services = [{"name": "tickets", "handler": "tickets", "partitions": 1}]
machines = [{"host": f"127.0.0.{i}", "zone": f"zone-{i}"} for i in (1, 2, 3, 4)]
with Cluster(services, machines=machines, authorityNodes=3, sinkNodes=4, edges=0) as c:
    token = c.carrier("run", ["tickets"])
    until(lambda: group(c)["standbys"] == ["sink-3"], "sink-3 did not become a standby")
    c.kill("sink-0")
    until(lambda: "sink-3" in (g := group(c))["members"] and not g["moving"] and not g["standbys"], "no repair", 230)
    c.commit(token, "first")[0] is None or give_up("no effect after the repair")
    time.sleep(3)

    members = ["sink-1", "sink-2", "sink-3"]
    c.kill(*members, *c.authorities)
    if "--control" not in sys.argv:
        shutil.rmtree(c.data("sink-1"))
    c.start(*members)
    time.sleep(2)
    c.start(*c.authorities)
    reason = c.commit(token, "second", seconds=30)[0]
    print(
        f"with all three members running, an effect is {reason or 'committed'}, and sink-2 says: {c.readyz('sink-2')[1]}"
    )
    sys.exit(1 if reason else 0)
