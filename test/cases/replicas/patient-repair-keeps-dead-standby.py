# mark: by-hand
"""Repair waits for 20 minutes, as in the manual's example. A standby has been silent for over three minutes when the
members restart. They must not wait for it. --control keeps repair's default time. It takes about four minutes."""

import json
import sys
import time

from nodes import Cluster, give_up

services = [{"name": "tickets", "handler": "tickets", "partitions": 1}]
machines = [{"host": f"127.0.0.{i}", "zone": f"zone-{i}"} for i in (1, 2, 3, 4)]
with Cluster(services, machines=machines, authorityNodes=3, sinkNodes=4, edges=0) as c:
    if "--control" not in sys.argv:
        c.must_run("node", "repair", "on", "--after", "20m")
    token = c.carrier("run", ["tickets"])
    time.sleep(10)
    group = json.JSONDecoder().raw_decode(c.run("status", "--json")[1])[0]["groups"][-1]
    c.kill(*group["standbys"] or give_up("the group has no standby"))
    time.sleep(195)
    c.kill(*group["members"])
    c.start(*group["members"])
    reason, member = c.commit(token, "first", seconds=25)[0], group["members"][0]
    print(f"after the restart an effect is {reason or 'committed'}, and {member} says: {c.readyz(member)[1]}")
    sys.exit(1 if reason else 0)
