# mark: fixed
"""A partition's leader loses its links to the authority's nodes, and keeps those to the other sinks. Those two reach
everything, so the partition must serve and be fenced. --control breaks that node's other links too."""

import json
import sys
import time

from links import Links
from nodes import Cluster, give_up


def group(c):
    return json.JSONDecoder().raw_decode(c.run("status", "--json")[1])[0]["groups"][-1]


links = Links()
services = [{"name": "tickets", "handler": "tickets", "partitions": 1}]
with Cluster(services, before_bootstrap=links.attach, edges=0) as c:
    live, _ = c.carrier("live", ["tickets"]), c.carrier("revoked", ["tickets"])
    c.commit(live, "first")[0] is None or give_up("no first effect")
    time.sleep(4)
    leader = group(c)["leader"]
    links.cut(leader, *(c.names if "--control" in sys.argv else c.authorities))
    time.sleep(5)
    effect, revoke = c.commit(live, "second", seconds=45)[0], c.revoke("revoked")[0]
    print(f"with {leader} cut off, an effect is {effect or 'committed'} and a revoke is {revoke or 'acknowledged'}")
    sys.exit(1 if effect or revoke else 0)
