# mark: fixed
"""Of five members two are gone, and the link between the preferred leader and one other breaks. The third still reaches
both, so it must lead steadily. --control breaks the link between the other two."""

import json
import sys
import time

from links import Links
from nodes import Cluster, give_up


def group(c):
    return json.JSONDecoder().raw_decode(c.run("status", "--json")[1])[0]["groups"][-1]


def term(c):
    return max(int(replica["term"]) for replica in group(c)["replicas"])


links = Links()
services = [{"name": "tickets", "handler": "tickets", "partitions": 1}]
machines = [{"host": f"127.0.0.{i}", "zone": f"zone-{i}"} for i in range(1, 6)]
with Cluster(services, before_bootstrap=links.attach, machines=machines, replicas=5, edges=0) as c:
    token, members = c.carrier("run", ["tickets"]), group(c)["members"]
    time.sleep(4)
    first = group(c)["leader"]
    second, third, *gone = [name for name in members if name != first]
    c.kill(*gone)
    links.cut(second if "--control" in sys.argv else first, third)
    time.sleep(5)
    began, before, waits = time.monotonic(), term(c), []
    while (now := time.monotonic()) < began + 40:
        c.commit(token, f"key-{len(waits)}")[0] is None or give_up("the group does not serve at all")
        waits.append(time.monotonic() - now)
        time.sleep(0.02)
    elections, stalls = term(c) - before, [wait for wait in waits if wait > 0.3]
    print(f"in 40 s the group had {elections} elections, and {len(stalls)} stalls that took {sum(stalls):.1f} s in all")
    sys.exit(1 if elections > 6 else 0)
