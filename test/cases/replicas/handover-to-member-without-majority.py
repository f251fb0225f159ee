# mark: fixed
"""Of five members two are gone, and the link between the preferred leader and one other breaks. The third still reaches
both, so it must lead steadily. --control breaks the link between the other two.

A crowded machine causes elections too. The authority's groups have no fault, so their elections are allowed for."""

import json
import sys
import time

from links import Links
from nodes import Cluster, give_up

from patience import PATIENCE


def groups(c):
    """The partition is the last."""
    end = time.monotonic() + PATIENCE
    while time.monotonic() < end:
        said = c.run("status", "--json")[1]
        found = json.JSONDecoder().raw_decode(said)[0]["groups"] if said.startswith("{") else []
        if found and all(group.get("leader") for group in found):
            return found
    give_up("a group has no leader")


def terms(c):
    return [max(int(replica["term"]) for replica in group["replicas"]) for group in groups(c)]


def handovers(c):
    return sum(c.log(name).count("handing the leadership over") for name in c.sinks)


links = Links()
services = [{"name": "tickets", "handler": "tickets", "partitions": 1}]
machines = [{"host": f"127.0.0.{i}", "zone": f"zone-{i}"} for i in range(1, 6)]
with Cluster(services, before_bootstrap=links.attach, machines=machines, replicas=5, edges=0) as c:
    token, members = c.carrier("run", ["tickets"]), groups(c)[-1]["members"]
    time.sleep(4)
    first = groups(c)[-1]["leader"]
    second, third, *gone = [name for name in members if name != first]
    c.kill(*gone)
    links.cut(second if "--control" in sys.argv else first, third)
    time.sleep(5)
    before, handed, began, waits = terms(c), handovers(c), time.monotonic(), []
    while (now := time.monotonic()) < began + 40:
        c.commit(token, f"key-{len(waits)}", PATIENCE)[0] is None or give_up("the group does not serve at all")
        waits.append(time.monotonic() - now)
        time.sleep(0.02)
    handed, stalls = handovers(c) - handed, [wait for wait in waits if wait > 0.3]
    *elsewhere, elections = [term - was for term, was in zip(terms(c), before, strict=True)]
    print(
        f"in 40 s the group had {elections} elections, {handed} handovers, and {len(stalls)} stalls that took "
        f"{sum(stalls):.1f} s in all; the authority's groups had {sum(elsewhere)} elections"
    )
    sys.exit(1 if handed > 6 or elections > 6 + sum(elsewhere) else 0)
