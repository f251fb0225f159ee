# mark: fixed
"""A replica has moved from sink-0 to sink-3, and is on its way to sink-4 when the sinks lose power. sink-3 still votes,
and has everything. sink-1 returns on a backup from before the first move, and sink-2 on an empty disk.
They must wait for sink-3.

--control leaves the second move out. --repair-on keeps repair on, and sink-3 away for over three minutes."""

import glob
import json
import os
import shutil
import sys
import time

from links import Links
from nodes import Cluster, give_up

from patience import PATIENCE


def group(c):
    return json.JSONDecoder().raw_decode(c.run("status", "--json")[1])[0]["groups"][-1]


def until(holds, what, seconds=PATIENCE):
    end = time.monotonic() + seconds
    while not holds():
        time.monotonic() < end or give_up(what)
        time.sleep(0.2)


links = Links()
services = [{"name": "tickets", "handler": "tickets", "partitions": 1}]
machines = [{"host": f"127.0.0.{i}", "zone": f"zone-{i}"} for i in (1, 2, 3)]
with Cluster(services, before_bootstrap=links.attach, machines=machines, edges=0) as c:
    if "--repair-on" not in sys.argv:
        c.must_run("node", "repair", "off")
    for i in 3, 4:
        c.must_run("node", "add", f"sink-{i}", "--like", "sink-0", "--host", f"127.0.0.{i + 1}", "--zone", "zone-1")
    c.reload()
    links.attach(c, "sink-3", "sink-4")
    c.start("sink-3", "sink-4")
    live, revoked = c.carrier("live", ["tickets"]), c.carrier("revoked", ["tickets"])
    for i in range(2500):  # So that a snapshot takes a while.
        c.commit(live, os.urandom(60).hex(), PATIENCE)[0] is None or give_up("no effect")
    c.stop("sink-1")
    shutil.copytree(c.data("sink-1"), c.dir + "/backup")
    c.start("sink-1")
    c.ready(*c.names, leaders=True) or give_up("sink-1 did not come back")
    c.must_run("node", "move", "tickets.0", "--from", "sink-0", "--to", "sink-3")
    until(lambda: not glob.glob(c.data("sink-0", "stores", "*")), "sink-0 kept its replica")

    receipts = [c.commit(live, f"key-{i}", PATIENCE)[1]["receipt"] for i in range(10)]
    c.revoke("revoked", PATIENCE)[0] is None or give_up("the revoke was not acknowledged")
    if "--control" not in sys.argv:
        links.slow("sink-4", 20_000)
        c.begin("node", "move", "tickets.0", "--from", "sink-3", "--to", "sink-4")
        until(lambda: group(c)["moving"], "the second move did not begin")
    time.sleep(5)
    keeper = next(r for r in group(c)["replicas"] if r["node"] == "sink-3")
    keeper["ready"] and "sink-3" in keeper["voters"] or give_up("sink-3 is no voter, or has not caught up")

    c.end_command()
    c.kill(*c.sinks)
    links.restore_speed()
    shutil.rmtree(c.data("sink-1"))
    shutil.copytree(c.dir + "/backup", c.data("sink-1"))
    shutil.rmtree(c.data("sink-2"))
    c.start("sink-0", "sink-1", "sink-2", "sink-4")
    harm = []
    reason, replay = c.commit(live, "key-9", seconds=230 if "--repair-on" in sys.argv else 20)
    if not reason and replay["receipt"] != receipts[9]:
        harm.append(f"a confirmed key acted again ({receipts[9]['id']}, then {replay['receipt']['id']})")
    if not c.commit(revoked, "late", seconds=3)[0]:
        harm.append("an effect was committed after the acknowledged revoke")
    c.start("sink-3")
    time.sleep(5)
    rows = c.ledger("live", PATIENCE)
    rows is not None or harm or give_up("the group does not serve with all the sinks running")
    if lost := rows is not None and sum(receipt not in rows for receipt in receipts):
        harm.append(f"{lost} of 10 confirmed effects are not in the ledger")
    print("sink-3 runs" if c.up("sink-3") else "sink-3 has exited: " + c.log("sink-3").splitlines()[-1])
    print("; ".join(harm) or f"nothing was lost, and while sink-3 was away a replay got {reason or 'its first answer'}")
    sys.exit(1 if harm else 0)
